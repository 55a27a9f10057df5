# The test of a stalled follower depended on the disk's latency

- **Found by** a full test run on a contended machine.
- **Symptom.** The 200 writes of `TestStalledFollowerDiskBoundsItsQueueAndStopsNoWrite` took over 30 s.
- **Cause.** Each write started a log segment on the real disk, which takes several syncs.
- **Fix.** The test's files omit their syncs, as those in memory do. The injected stall, the writes and the timeout are unchanged.
- **Cost.** None.
- **Test.** The same test.
