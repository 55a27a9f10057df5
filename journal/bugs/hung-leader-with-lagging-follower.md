# A leader with a hung disk and a cut link stayed if its follower needed a snapshot

- **Found by** the core tester.
- **Symptom.** The disk of the leader of three hung, its link to one follower was cut, and the other needed a snapshot. The followers were healthy and connected, but no write succeeded in 45 s.
- **Cause.** The leader could not create the snapshot, so that follower never stored the entry that the [rule for cut links](hung-disk-beside-a-cut-link.md) requires. It received heartbeats, so it refused the other's pre-vote.
- **Fix.** The leader stops its heartbeats, as it does for [lost entries](leader-without-replication.md), if its log is stalled, nothing progresses, and a follower reaches a majority that the leader does not.
  A transfer would wait for the snapshot.
- **Rejected.** Stepping down whenever such a follower makes no progress. A healthy snapshot shows none either, and each election would restart it.
- **Equally slow disks.** A follower that receives no entry cannot measure its disk. So the leader's write must take twice as long as its previous one, and it must have committed in its term.
  A successor that waits for the same snapshot has not, so it stays.
- **Failed attempt.** The previous write's duration first included the updates of the commit index, which need no fsync. Equally slow disks then caused an election in the simulation.
- **Cost.** The tester's case now writes after 9 s. If all disks stall suddenly in that state, one election follows, and reads stop until the next commit.
- **Open in 0.3.0.** A leader whose disk hangs in that state before its first commit still stays. It cannot distinguish that from the successor's case above.
- **Test.** `TestLeaderInPartialPartition`: the cases with a snapshot. `TestNewLeaderWithStalledLogInPartialPartition` is an expected failure.
- **Closed** by [the health score](../leadership-score.md), which replaced these rules. The tests pass.
