# Short pauses beside a hung voter expired leases

- **Found by** a second reading of the [handshakes after a pause](former-majority-after-restore.md), of which it is a regression.
- **Symptom.** One of three voters hung, and another was stopped ten times for 0.85 s. With 0.3 s between the leader's pauses, renewed leases of 2, 3 and 5 s expired.
  With 1.3 s between a follower's, they did too, and the term rose by five. Without the wait for those handshakes, no lease expired and the term stayed.
- **Cause.** After each pause, all peer messages waited 0.5 s for the hung voter. That lifted the pause above the election timeout, or joined it to the next one.
- **Fix.** For a voter whose regular connection or dial has timed out, they wait at most a tenth of the pause. A restored member needs an election timeout to start, so a short pause seldom hides one.
- **Not built.** No wait at all for such a voter. A machine that has hung is the likeliest one to be restored.
- **Cost.** If that voter is restored during a pause below 5 s, it has less than 0.5 s to answer before the former members serve. The first 3 s of a hang still cost the full wait.
- **A second defect.** Two members that started together beside a hung voter received each other's pre-votes at the end of that wait, and split the vote in 23 of 24 runs.
  On a saturated machine, `TestRestoredClusterWithoutWritesStopsForAServingMajority` then timed out. A member now starts no pre-vote during the wait.
- **Tests.** `TestHungVoterProlongsAShortPauseByATenth` and `TestMembersCampaignOnlyAfterTheirProbes`.
