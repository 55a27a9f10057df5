# A data race in the consensus tests

- **Found by** a full test run.
- **Symptom.** The race detector failed every running test of the package.
- **Cause.** `require.Never` returns without waiting for its last call of the condition, which read a member's node while the cleanup cleared it.
- **Fix.** `waittest.PollCondition` calls the condition on the test's goroutine, and replaces all six uses of `Never`. The two outside this package read only an atomic and a channel's length, and had no race.
  The first replacement did not check at the end of its period, and on a stalled machine not at all. `Eventually` stays: it leaves a call running only when it has failed the test.
- **Cost.** None.
- **Test.** `TestCopyThatIsForcedAtAnotherPeerURLStopsNoOriginalMember`, `TestPollingCoversTheWholeTimeout`.
