# A client's certificate became a voter, at an unlisted address

- **Found by** the tester of suspected faults.
- **Symptom.** With the shipped `levee.yaml` and one stopped voter, an empty process with a client's certificate got all data and counted toward the quorum. It only advertised the stopped voter's URL beside its own.
- **Cause.** The file had one authority and no `allowed-cn`. Members dial back every URL that a peer advertises, so that one with an old member list can reach a peer that has moved.
- **Fix.** The file restricts the peers' common names; the StatefulSet already did. A process without data advertises only URLs of the member list. That stops mistakes: only certificates keep out a peer that lies.
- **Other attempts.** Never dialing an unlisted URL was dropped on paper: a member that has missed a `member update` could not reach the leader from which it would learn of it.
- **Cost.** None.
- **Test.** `TestEmptyProcessIsNotDialedAtAnUnlistedURL`, `TestShippedConfigurationRestrictsPeerNames`.
