# Demotion used only one leader's view of one term

- **Found by** the membership tester.
- **Symptom.** Each leader change restarted the minute before a demotion, so a later reboot waited for a dead voter. And one cut link demoted a voter that the third still reached, so the leader's death stopped both.
- **Cause.** The leader measured the silence from its election, and only on its own links.
- **Fix.** Each voter remembers whom it has heard, across terms, and reports that. A voter is demoted only if none has heard it, and reinstated once any has.
- **Cost.** About 70 bytes in each status. If all voters restart within a minute, that minute starts again.
- **Test.** `TestConnectedMajorityServesBesideFullAndDemotedVoters`.
