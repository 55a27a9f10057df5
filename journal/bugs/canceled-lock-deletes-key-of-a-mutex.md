# A canceled Lock or Campaign deleted the key of a Mutex or an Election

**Found by** a developer, by reading.

**Symptom.** A client canceled a waiting `Lock`, and at once used clientv3's `Election` with the same lease and name. It became the leader without a key, so another client could too.
On three real members, with cancellations after 0 to 8 ms, that happened in 570 of 1,299 rounds before the fix, in 0 of 1,184 after it, and in 0 of 988 while members were paused and killed. etcd has the race too.

**Cause.** The cleanup deleted the key unless it was written since. `Mutex` and `Election` adopt an existing key of their lease without a write.
In the opposite order, a late call found the key of a waiting `Election`, took it for that of an earlier call, wrote it, and deleted it.

**Fix.** From format 5, the Txn with which a call creates its key has a flag, and apply writes a row for that key, without a revision. The Txn of a `Mutex` or an `Election` is a log entry, because
its other branch has a Put, and it deletes the row. Apply rejects a cleanup whose key has no row. So the row is a permission to delete, and every doubt leaves the key.
Keys also end by range deletions and revokes, which apply does not enumerate. Each new row therefore checks two earlier ones from a queue, which bounds the table at twice the peak of live keys.

**Failed attempt.** [A Put in the failure branch](lock-without-quorum-keeps-key.md) of the adopting Txn added a revision and an event, and did not cover the opposite order.

**Rejected.**

- A record of each adoption. It misses the key that an `Election` has created, unless every `Mutex.Lock` writes a record.
- A check in the memory of the call's member. An adoption can enter the log between that check and the cleanup.
- One flag for each lease. A `Mutex` on one name would keep the canceled calls on all others from deleting their keys.
- A table of fixed size, by the hash of the key. A collision would leave the key of a plain canceled call.

**Cost.**

- Two flags of the Txn command, and table 16, in format 5. The race remains for a call that starts before the cluster has that format.
- Applying a `Lock` and its `Unlock` takes 29 µs instead of 10 (`BenchmarkApplyLockAndUnlock`, beside 1,000 other keys). Each key is stored once more. A `Mutex` that finds its key reads one row. Other Txns read and write none: `BenchmarkApplyCompareAndSwap` takes 2.8 to 3.2 µs before, and 2.8 to 3.1 after.
- A repeated call that fails no longer deletes a key without a row: one from before format 5, from a migration or from a `Mutex`. It stays until a repetition succeeds and unlocks, or its lease ends.

**Tests.** `TestCanceledCallDeletesNoKeyOfAMutex`, `TestCanceledCallDeletesNoKeyOfAnElection` and `TestCanceledCallDeletesNoKeyOfAnElectionThatAlreadyWaits` fail without the flags.
`TestServiceKeysFollowTheirModel` checks the rows, their bound and the state hash, and `TestRepeatedMutexWritesNothing` that no revision is added.

**What the tester of this fix found.** No member diverged, and no Txn answered differently from etcd, in about 20,000 acquisitions through upgrades, kills, power loss and snapshots. Three limits remain:

- **Open.** A call that has waited since before format 5 keeps the unguarded cleanup, so it can still delete an adopted key (`TestCanceledCallFromBeforeTheUpgradeDeletesNoKeyOfAMutex`, an expected failure).
  Its key has no row, and nothing shows whether it was adopted before the upgrade. The guarded cleanup would leave the key of every such call that times out, and block its name while the lease lives. That needs no mixing of the two APIs, so it was rejected.
- The first cleanup waits up to 10 s for a quorum, and also deletes a key that holds the name by then. It must, because a call can acquire the name just as its caller leaves.
  The manual had said that such a key stays, which is true only of the retries. A caller that trusted this, read its key and called `ResumeElection` became a second leader. The manual is corrected; the behaviour is that of 0.4.0.
- The rows of deleted keys stay until later calls sweep them. After 5,000 simultaneous locks with names of 8,000 bytes, an almost empty store had 42 MB.
