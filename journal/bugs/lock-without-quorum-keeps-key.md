# A Lock that loses its quorum leaves its key

**Found by** a developer, by reading.

**Symptom.** A waiting `Lock` or `Campaign` fails with `no leader`. Its key later holds the name for as long as the lease is renewed, as with etcd.

**Cause.** The call tries its cleanup once, and that needs the quorum too.

**Fix.** From format 5, the member repeats the cleanup every 0.5 s after the call has returned. The [record of service keys](canceled-lock-deletes-key-of-a-mutex.md) protects the key of a `Mutex` or an `Election`.
The repetition deletes only a key that still waits. After its error, a caller can read with `Leader` that its key holds the name, and continue with `ResumeElection`, which leaves no trace in the log.
On three real members with Auth, 50 waiting calls through the gateway left 50 keys before the fix, and none after it.

**Cost.** About 2 KiB for each pending cleanup. Without that memory, the key stays.

**Open.** The key stays if it holds the name before the member has a quorum again, if the member restarts first, or if it never learns the outcome of the write.
Another member cannot tell it from the key of a call that has succeeded. That would need a second write for each call that acquires the name, and was not built.
A key that stays is a delay, and a deleted one lets two clients hold the name.

**Failed attempts,** before that record.

- Repeating the cleanup every 0.5 s after the call had returned. It deleted the key of a `Mutex` or an `Election` with the same lease, and a second client acquired the name. It was in no release.
- Repeating it only while an older key exists. `Mutex` then reports an expired session, but `Election` does not read its key after its wait, and there were two leaders.
- Adding a Put of the existing value to the failure branch of every Txn that has the shape of `Mutex` and `Election`. The cleanup then saw the takeover, and could be repeated.
  In 150 rounds of a canceled `Lock` and an `Election`, leaders without a key fell from 98 (etcd: 24) to 0. It was undone, because a Txn that requested no write then created a revision and an event,
  in any repeated `Mutex.Lock`, also for users who never call these services. An `Election` that already waited still lost its key.

**Tests.** `TestCallThatHasFailedDeletesNoKeyOfTheConcurrencyPackage` fails with the first two attempts, and `TestRepeatedMutexWritesNothing` with the third. `TestCallThatLosesItsQuorumLeavesNoKey` and `TestRepeatedCleanupDeletesOnlyAKeyThatWaits` show the fix. `TestCallWhoseMemberRestartsLeavesNoKey` is expected to fail.
