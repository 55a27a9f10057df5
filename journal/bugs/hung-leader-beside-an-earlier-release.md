# Beside a member of release 0.3.0, a leader with a hung disk stayed

- **Found by** reading the limits of the health score.
- **Symptom.** During a rolling upgrade, a leader with a hung or nearly full disk kept leading.
- **Cause.** Before format 4, the voters exchange none of the reports on which a transfer is based.
- **Fix.** The [rule for an exhausted disk](exhausted-leader-beside-an-earlier-release.md) has two more reasons. One is a write that has run for two election timeouts, while the successor has stored an entry that was appended after its start.
  Equally slow disks never meet that. The other is a nearly full disk, ten election timeouts after the election, beside a current voter with more space.
- **Cost.** One slow and one nearly full voter can exchange the leadership every 12 s until the upgrade is complete. Slow links still cause no transfer.
- **Tests.** `TestLeaderWithAHungDiskLeavesBesideAMemberOfFormat3`, `TestNearlyFullLeaderLeavesBesideAMemberOfFormat3` and `TestLeaderStaysBesideAMemberOfFormat3IfAllDisksAreSlow`.
