# A refused `MemberAdd` took effect

- **Found by** the tester of suspected faults.
- **Symptom.** The call returned `too many learner members`, and the learner was added.
- **Cause.** A former leader's delayed refusal completed a change that had since been sent to the next leader.
- **Fix.** Each attempt has its own request ID, so a refusal matches only its attempt.
- **Cost.** None. Unlike a term in the refusal, this also holds with leaders of earlier releases.
- **Test.** `TestFormerLeaderCannotRefuseARepeatedChange`.
