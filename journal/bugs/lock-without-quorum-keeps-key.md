# A Lock that loses its quorum leaves its key

**Found by** a developer, by reading.

**Symptom.** A waiting `Lock` or `Campaign` failed with `no leader`. Its key later held the name for as long as the lease was renewed.

**Cause.** The call tried its cleanup once, and that needs the quorum too.

**Fix.** The member repeats a failed cleanup every 0.5 s, after the call has returned. It still deletes only a key that nobody has written since.

**Cost.** 2 KiB of resident memory for each pending cleanup. `concurrency.Mutex` takes over an existing key without a write, so a client must not use it with the lease and name of a failed `Lock` call; that window is now as long as the outage.

**Open.** The key stays if the member restarts first, or if the outcome of the write is unknown. Nothing in the store distinguishes it from the key of a holder.

**Tests.** `TestCallThatLosesItsQuorumLeavesNoKey`. `TestCallWhoseMemberRestartsLeavesNoKey` is expected to fail.
