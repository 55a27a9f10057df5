# An interrupted restore could not be repeated

- **Found by** the operator tester and the storage tester.
- **Symptom.** After SIGKILL between the last two renames of a restore, the next one said that the directory had a member's data. A member that was started there waited for ever.
- **Cause.** A restore writes the identity and then activates the generation, and refused any directory with an identity.
- **Fix.** A restore accepts an identity that no member has started with, beside an empty generation. A sole member that is started on such a directory changes nothing,
  and says to repeat the restore. One that has peers fetches the data from them, as before.
- **Rejected.** Activating first leaves data without an identity, which a start takes for corruption.
- **Cost.** None.
- **Tests.** `TestRestoreThatWroteOnlyTheIdentityCanBeRepeated`, `TestSoleVoterLeavesAnInterruptedRestoreRepeatable`.
