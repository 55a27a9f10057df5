# A founder did not recover from a corrupt identity

- **Found by** the consensus tester.
- **Symptom.** With a corrupt `identity`, the founder of a grown cluster exited with "no other voter has this member's data".
- **Cause.** Without an identity it counted `--initial-cluster`. The last voter of a shrunk cluster would have set the only copy aside.
- **Fix.** Without an identity, the cluster state in the store decides whether another voter exists.
- **Test.** `TestStoredMembershipDecidesAboutACorruptIdentity`.
