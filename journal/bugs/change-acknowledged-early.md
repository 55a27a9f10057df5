# Two of three voters did not serve after an acknowledged promotion

- **Found by** the core tester.
- **Symptom.** The leader acknowledged a promotion from two voters to three, or a removal from four to three, and its machine failed within one network delay. The survivors elected no leader until it returned. etcd does the same.
- **Cause.** The survivors had the entry but not its commit, so they counted the former voters.
- **Fix.** A promotion or a removal is answered after a linearizable read, whose heartbeats carry the commit index to a majority.
- **Cost.** One more round trip for these calls. A failure before the answer still needs a majority of the former voters. So does one just after a member has removed itself, or if the voters that confirm the read all lack the entry.
- **Test.** `TestAcknowledgedPromotionSurvivesTheLossOfTheLeader`.
