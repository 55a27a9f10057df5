# A suspension outlasts the restore that caused it

- **Found by** the tester of the [renamed restore's fix](bug-renamed-restore.md).
- **Symptom.** One of five voters was restored alone. A former member reached it, was suspended, and was paused. The restore yielded to the others and exited. The resumed member then suspended its leader, until it was stopped. No data was lost.
- **Cause.** `restoredVoters` has no timeout, and a restore that yields answers for only about one election timeout before it exits.
- **Open.** It already happened if the restore kept the voter's name, and is a regression for a renamed one. That fix stays, because it removed wrong answers. A fix needs the leader to tell its members which restore has yielded; it was not attempted.
- **Test.** None.
