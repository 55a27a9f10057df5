# A leader with a hung disk stayed if its entries to one follower were lost

- **Found by** the core tester.
- **Symptom.** The leader of three lost its packets above 1,400 bytes to one follower, and later its disk hung. The followers were healthy and connected, but no write succeeded in 90 s.
- **Cause.** The [rule for lost entries](leader-without-replication.md) counted the leader itself as replicating. The [rule for a stalled log](log-stall-rule.md) waited for both followers to store its probe.
- **Fix.** That rule also counts a voter whose replication connection has failed. Another voter must still store the probe in half of the leader's time, so equally slow disks cause no hand-over.
- **Rejected.** Counting that voter as cut off in the [rule for cut links](hung-disk-beside-a-cut-link.md). That rule compares no speeds, so a slow leader handed over in the simulation.
- **Cost.** The tester's case now writes after 5 s. If the follower loses every member's entries, the successor cannot commit either, and reads stop too.
- **Test.** `TestLostEntriesBesideADiskFault`: the cases of the leader's disk and of slow disks.
