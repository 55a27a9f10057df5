# The test of a learner's promotion failed if its process stalled for a second

- **Found by** a full test run on a contended machine.
- **Symptom.** After the hand-over in `TestLearnerServesAndIsPromoted`, the founder knew no leader.
- **Cause.** The new leader was silent for an election timeout. Single calls took up to 5 s in that run.
- **Fix.** The test, which injects no fault, uses an election timeout of 5 s.
- **Cost.** The founder waits 8 s longer at its start.
- **Test.** The same test, with the same assertions.
