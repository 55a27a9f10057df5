# A diverged leader's snapshot outvoted the healthy voter

- **Found by** the tester of suspected faults.
- **Symptom.** After a diverged leader had sent a snapshot to the third voter, the healthy voter exited as diverged, and was told to move the only right copy aside.
- **Cause.** A snapshot copies the state hash, and the copy counted as an independent vote.
- **Fix.** An installed snapshot has a marker in its generation, so a crash cannot separate them. Its member's hash counts only if all voters agree. The marker goes once a majority has confirmed an index at or after the snapshot. The case is now a dispute.
- **Other attempts.** Recording the source's ID was not needed: a copy that agrees with an original adds nothing, whichever its source was.
- **Cost.** One byte in the hash report, from format 3. While a voter is down and another is an unconfirmed copy, three voters confirm no hash.
- **Test.** `TestDivergedLeaderAndItsSnapshotDoNotOutvoteAHealthyVoter`.
