# Thousands of stalled watch streams are reset

**Found by** the tester of known bugs.

**Symptom.** After a pause of 8,000 clients, a third got a reset instead of their last delivered revision, and over half passed a held barrier. Any stream was reset after 10 minutes.

**Cause.** Each stalled stream held up to 32 KiB and a batch of `watch_send`, and its connection 32 KiB of `write_buffers` for writes that flow control prevented. The member then reset streams to serve the first ones that resumed.

**Fix.** While `watch_send` is low, a stream has one unsent batch. A connection whose data waits for a window releases its write reservation. A stalled watch stream is no longer reset for its age.
clientv3 then still dropped 3 of 2,000 statuses, because its busy process did not take them within 250 ms. So the delay before a status grows with the number of pending evictions.

**Cost.** Watches are slower while that pool is low. Among thousands of evictions, a status comes up to 10 s late. A process that stays busy for longer can still lose it.

**Test.** `TestStalledStreamsDoNotExhaustTheSendPool`, `TestManyPendingEvictionsDelayTheirStatuses`, `TestConnectionWhoseDataWaitsForAWindowReleasesItsBatchMemory`, `TestOnlyAStalledStreamWithoutEventsIsResetAfterTheDrainTimeout`.
