# A leader whose entries were lost stayed if one of its links was cut too

- **Found by** the core tester.
- **Symptom.** The leader of three lost its peer packets above 1,400 bytes, and its link to one follower was cut. The followers were healthy and connected, but no write of 3 kB succeeded in 45 s.
- **Cause.** The [rule for lost entries](leader-without-replication.md) counted only the voters that the leader reaches. The [rule for cut links](hung-disk-beside-a-cut-link.md) needs a follower that has stored an entry.
  The [rule for lost requests](follower-requests-lost.md) had the same gap as the first.
- **Fix.** Both rules for losses also accept a majority without the leader that one follower reports as its peers. For lost requests that follower takes over, even if it is the reporter.
- **Rejected.** Using `reachesStoringQuorum`. It counts the leader, which has stored the lost entries. The leader would then step down while the third voter is down, and reads would stop too.
- **Cost.** The tester's case now writes after 9 s. The leader cannot know the state of the voters that it does not reach, so the election may not help. The report needs format version 3.
- **Test.** `TestLeaderInPartialPartition`: the cases of lost entries and requests.
