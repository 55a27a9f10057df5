# Four snapshot tests depended on the disk's speed

- **Found by** running the tests beside other loads, with syncs of up to 0.5 s.
- **Symptom.** `TestNoSnapshotLoop` and three others failed in their setup: "wait until member0 deletes log segments".
- **Cause.** `writePastRetention` had 2 minutes for the sequential writes that make the log pass its retention limit.
- **Fix.** It makes at most 192 writes, and then waits for the deletion without writing. The largest retention limit in use is reached after about 125.
- **Failed attempt.** A limit of 4,000 writes would have accepted a log of 30 times that limit.
- **Cost.** None.
- **Test.** The same tests, with the same assertions.

These failed in the same run, at a load average of 200, and are unchanged. They need a disk and cores that are not saturated:
`TestRestartWithLargeLog`, `TestSlowFollowerDiskDoesNotSetWriteRate` (in both, the follower was still catching up), `TestDefragmentBlocksNoRequest`,
`TestSeededFaults` (no violation, but no watch caught up), `TestWatchersSlowerThanTheWriteRate` and `TestStormReportsOneWrongListAndOneLostEvent`.
