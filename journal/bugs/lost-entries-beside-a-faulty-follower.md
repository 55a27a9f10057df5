# A leader whose entries were lost stayed because a full or hung follower counted as replicating

- **Found by** the core tester.
- **Symptom.** The leader of five lost its packets above 1,400 bytes to two followers, and a third had a full or hung disk. Three followers were healthy and connected, but no write succeeded in 90 s.
- **Cause.** The [rule for lost entries](leader-without-replication.md) counted the third follower, whose connection worked. The [rule for cut links](hung-disk-beside-a-cut-link.md) did not count the first two, which answered heartbeats.
- **Fix.** Once the leader has stored an uncommitted entry, the latter rule counts voters whose replication connection has failed as cut off. A member does so again only after 60 election timeouts, and doubles that each time.
- **Failed attempt.** Without the backoff, two followers that lose every member's entries caused 102 elections in 300 election timeouts of the simulation.
- **Cost.** The tester's cases now write after 6 to 7 s. If the same process leads in that state again, it waits for its backoff. If the successor cannot commit either, reads stop too.
- **Test.** `TestLostEntriesBesideADiskFault`: the cases of a follower's disk, and the one in which no leader can commit.
