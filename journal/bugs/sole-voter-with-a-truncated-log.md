# A sole voter with a truncated log named no remedy

- **Found by** the tester of the core.
- **Symptom.** The second voter was removed, and the remaining one lost the end of its log. It waited "for a leader among the voters", of which it was the only one.
- **Cause.** A member whose log lacks the newest known configuration does not poll, and without a witness only polls gave the advice.
- **Fix.** Its waiting reason names the old directory and both remedies. It must still wait, because it has lost acknowledged entries.
- **Test.** `TestSoleVoterWhoseLogLacksTheLastRemovalNamesTheRemedy`.
