# A Lock that loses its quorum leaves its key

**Found by** a developer, by reading.

**Symptom.** A waiting `Lock` or `Campaign` fails with `no leader`. Its key later holds the name for as long as the lease is renewed, as with etcd.

**Cause.** The call tries its cleanup once, and that needs the quorum too.

**Fix.** The member repeats the cleanup every 0.5 s after the call has returned. That is safe only since [`Mutex` and `Election` write a key that they take over](canceled-lock-deletes-key-of-a-mutex.md), so it needs format version 5.

**Failed attempts.**

- The same repetition without that write. It deleted the key of a `Mutex` or an `Election` with the same lease, and a second client acquired the name. It was in no release.
- Repeating it only while an older key exists. `Mutex` then reports an expired session, but `Election` does not read its key after its wait, and there were two leaders.

**Cost.** About 2 KiB for each pending cleanup. Without that memory, the key stays.

**Open.** The key also stays if the member restarts first, or never learns the outcome of the write. Another member cannot tell it from the key of a call that has succeeded. That would need a durable record of each waiting call, and was not built.

**Tests.** `TestCallThatLosesItsQuorumLeavesNoKey`. `TestCallThatHasFailedDeletesNoKeyOfTheConcurrencyPackage` fails with either attempt. `TestCallWhoseMemberRestartsLeavesNoKey` is expected to fail.
