# A member that was added again kept its removed ID

- **Found by** the consensus tester.
- **Symptom.** After `member remove` and `member add` at one peer URL, the empty member first reached a peer that had missed both. It then exited as removed, at every start.
- **Cause.** It stored the ID from that peer's member list, and a refusal as removed was final.
- **Fix.** A member with an empty log that is refused as removed replaces its identity with that ID alone, and starts again. It ignores member lists that still have the ID, and exits only if a leader
  lists no member at its peer URLs. Adopting only a leader's list was rejected: a cluster without a leader may need this member to elect one.
- **Cost.** The identity has the new field `removedID`.
- **Test.** `TestEmptyMemberReplacesARemovedID`.

The field `removedID` needs no format version. Release 0.2.0 ignores it, and rejoins as after a lost identity; that was checked with its binary.
