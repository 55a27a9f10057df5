# A Lock that loses its quorum leaves its key

**Found by** a developer, by reading.

**Symptom.** A waiting `Lock` or `Campaign` fails with `no leader`. Its key later holds the name for as long as the lease is renewed, as with etcd.

**Cause.** The call tries its cleanup once, and that needs the quorum too.

**Open.** `concurrency.Mutex` and `concurrency.Election` use an existing key of their lease without a write, so nothing in the store distinguishes the key of a failed call from that of a holder.
A key that stays is a delay, and a deleted one lets two clients hold the name.

**Failed attempts.**

- Repeating the cleanup every 0.5 s after the call had returned. It deleted the key of a `Mutex` or an `Election` with the same lease, and a second client acquired the name. It was in no release.
- Repeating it only while an older key exists. `Mutex` then reports an expired session, but `Election` does not read its key after its wait, and there were two leaders.
- Adding a Put of the existing value to the failure branch of every Txn that has the shape of `Mutex` and `Election`. The cleanup then saw the takeover, and could be repeated.
  In 150 rounds of a canceled `Lock` and an `Election`, leaders without a key fell from 98 (etcd: 24) to 0. It was undone, because a Txn that requested no write then created a revision and an event,
  in any repeated `Mutex.Lock`, also for users who never call these services. An `Election` that already waited still lost its key. A takeover record outside the keys would need a new table, and was not built.

The single cleanup has the same race with a caller that cancels its call and uses one of those types at once. It lasts for one write, as with etcd. Without that cleanup, every canceled call would block the name.

**Tests.** `TestCallThatHasFailedDeletesNoKeyOfTheConcurrencyPackage` fails with the first two attempts, and `TestRepeatedMutexWritesNothing` with the third. `TestCallThatLosesItsQuorumLeavesNoKey` and `TestCanceledCallDeletesNoKeyOfAMutex` are expected to fail.
