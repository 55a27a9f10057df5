# A leader with a cut link stayed although it needed a hung disk

- **Found by** the core tester.
- **Symptom.** The disk of the leader of three hung, and its link to one follower was cut. The two followers were healthy and connected, but committed nothing for 70 s. With five voters, a follower's hung disk did the same.
- **Cause.** A voter with a hung disk answers heartbeats, so the leader kept its quorum, and its follower refused the other's pre-vote. The [rule for a stalled log](log-stall-rule.md) counts only the voters that the leader reaches.
- **Fix.** A follower reports the voters that it reaches. After 3 election timeouts without a commit, the leader hands over to one that has stored further entries, and is a majority with its peers that have too or that the leader does not reach.
- **Failed attempt.** The first version reported a peer until its connection closed. Two simulated cases then handed over for a dead voter. Only a round trip within 2 election timeouts counts now.
- **Defect of that fix,** found by a second reading. A round trip runs on the connection that the peer has dialed. So a voter that accepted no connection was reported too, and the leader handed over to a follower that could not be elected. The follower's own dial must now have succeeded as well.
- **Not built.** Handing over without that report. If the third voter is down, nobody wins the election, and reads stop too.
- **Cost.** About 20 bytes per voter in each status, from format version 3. The leader cannot know the disks of the voters that it does not reach, so the hand-over may not help.
- **Test.** `TestConnectedMajorityServesBesideAHungDiskAndCutLinks`.
