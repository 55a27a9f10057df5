# A faulty leader with a cut link stayed if its reachable follower was nearly full

- **Found by** the core tester.
- **Symptom.** The link from the leader of three to one follower was cut, and the other had 305 MiB free. Then the leader's disk hung, or its large packets were lost. No Put or delete succeeded in 60 s.
- **Cause.** The rules for [lost entries](lost-entries-beside-a-cut-link.md) and a [hung disk](hung-leader-with-lagging-follower.md) beside a cut link ignored a follower with less disk space, which would hand leadership back.
- **Fix.** Both accept a follower in the state Low, the latter once the leader's write has taken 10 election timeouts. For 30 election timeouts, a new leader in that state does not hand back to the previous one
  while another connected voter has more space.
- **Failed attempts.** Without that delay, leadership returned to the member whose entries were lost. With the usual 2 election timeouts, or with a nearly full successor in the [rule for cut links](hung-disk-beside-a-cut-link.md),
  fsyncs of 5 or 6 election timeouts on both other voters caused 11 to 14 elections in 400: each hand-over to a slow disk ended with the nearly full voter's reelection.
- **Cost.** Writes resume after about 8 s for lost entries, and 15 s for a hung disk. A nearly full leader may stay 30 election timeouts longer. Those repeated elections remain possible if both other disks suddenly need over 13 election timeouts for each fsync, or [beside a lossy link](slow-leader-and-nearly-full-follower-alternate.md).
- **Open in 0.3.0.** Of five voters, a leader with two cut links stays if one reachable follower has a hung disk and the other is nearly full.
- **Test.** `TestNearlyFullSuccessorInPartialPartition`. `TestNearlyFullSuccessorBesideAHungFollower` is an expected failure.
- **Closed** by [the health score](../leadership-score.md), which replaced these rules. The tests pass.
