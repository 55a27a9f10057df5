# Nearly full followers return leadership to a member whose entries are lost

- **Found by** the tester of the fixes for lost entries beside disk faults.
- **Symptom.** Both followers had 305 MiB free, and the leader's packets above 1,400 bytes were lost. There were 16 terms in 70 s, and 8 of 66 deletes succeeded.
- **Cause.** The [delay before handing back](nearly-full-successor.md) applies only while a third voter has more space.
- **Open in 0.3.0.** No fix was attempted. The hand-over for disk space needs a backoff.
- **Test.** `TestNearlyFullFollowersOfALeaderWhoseEntriesAreLost`.
- **Closed** by [the health score](../leadership-score.md), which replaced these rules. The tests pass.
