# A slow leader and a nearly full follower exchange leadership

- **Found by** the tester of the fixes for lost entries beside disk faults.
- **Symptom.** Beside a third voter that lost all large packets, there were 5 terms in 100 s. No write failed, but each election restarts the leases' TTLs.
- **Cause.** The [rule for a stalled log](hung-leader-with-a-lossy-link.md) now counts that voter, and chooses the nearly full follower, which hands back after 30 election timeouts.
- **Open in 0.3.0.** This is a regression of that fix, which stays because the old bug stopped all writes. No further fix was attempted.
- **Test.** `TestSlowLeaderAndNearlyFullFollowerBesideALossyLink`.
- **Closed** by [the health score](../leadership-score.md), which replaced these rules. The tests pass.
