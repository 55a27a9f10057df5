# A canceled Lock or Campaign deleted the key of a Mutex or an Election

**Found by** a developer, by reading.

**Symptom.** A client canceled a waiting `Lock`, and at once used clientv3's `Election` with the same lease and name. It became the leader without a key, so another client could too.
On real processes, that happened in 24 of 150 rounds on etcd 3.7, in 98 on 0.4.0, and in none after the fix, which also left no key behind.

**Cause.** The cleanup deletes the key unless it was written since. `Mutex` and `Election` take over an existing key of their lease without a write.

**Fix.** The member that receives their Txn adds a Put of the existing value and lease to its failure branch, and omits that result from the response.
The log orders it with the cleanup: either the cleanup finds a newer `mod_revision`, or the Txn creates a new key. Apply and all formats are unchanged.

**Rejected.** Another key name for the services would make a `Mutex` wait for a `Lock` of its own lease. A hidden record of the takeover needs a new table and a new condition in apply.

**Cost.** Unlike on etcd, a `Mutex` or an `Election` that finds its key writes one revision, and `Observe` repeats the value. A member of an earlier release adds no Put.

**Open.** In the opposite order, a call finds the key of a waiting `Election`, writes it and then fails. It deletes the key, as etcd does, and that `Election` does not read its key after its wait.
This needs both to run at one time, or a member that learns of the cancellation a round of consensus late. The key is identical to that of an earlier failed call, which [the later call must delete](late-lock-call.md).

**Tests.** `TestCanceledCallDeletesNoKeyOfAMutex`, `TestCanceledCallDeletesNoKeyOfAnElection`, `TestOnlyTheTxnOfTheConcurrencyPackageRewritesItsKey`. `TestCanceledCallDeletesNoKeyOfAnElectionThatAlreadyWaits` is expected to fail.
