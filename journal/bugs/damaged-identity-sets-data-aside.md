# A damaged identity set a majority's data aside

- **Found by** the tester of the storage fixes.
- **Symptom.** Two members of three with a damaged `identity` renamed their intact logs and stores, and the cluster stopped.
- **Cause.** The check of the other copies took the voters from the identity, and was skipped without one.
- **Fix.** It takes them from the store, or else from a member of `--initial-cluster` that lists this one.
- **Cost.** Such a member waits for the other voters, also in a cluster that was never founded.
- **Test.** `TestMemberWithACorruptIdentityKeepsItsDataUntilOtherVotersHaveIt`.
