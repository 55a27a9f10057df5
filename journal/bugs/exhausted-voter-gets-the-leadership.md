# Elections and `move-leader` ignored an exhausted disk

- **Found by** the tester of the core.
- **Symptom.** An exhausted voter became the leader, and Puts waited for a second change.
- **Cause.** Only automatic transfers considered disk space.
- **Fix.** `move-leader` refuses an exhausted voter, unless the leader is exhausted too. For one election timeout after a leader's loss, an exhausted voter starts no pre-vote if it is connected to a majority of other voters.
- **What the first test got wrong.** It killed the leader of three voters, and expected the one with space to win. That leader cannot commit, and serves no linearizable read, because an exhausted voter stores entries only while it leads.
  So an exhausted voter that the majority needs now refuses a pre-vote for an equal log during that timeout, and wins. The test uses five voters.
- **What stays.** The election after a reboot of all voters still takes the lowest ID among equal logs. Members with different rules would each wait for the other.
- **Cost.** An election takes one timeout longer if all possible winners are exhausted.
- **Tests.** `TestOperatorCannotMoveLeadershipToAnExhaustedVoter`, `TestExhaustedVoterIsNotElectedBesideAnEqualOneWithSpace` and `TestExhaustedVoterThatTheMajorityNeedsIsElected`.
