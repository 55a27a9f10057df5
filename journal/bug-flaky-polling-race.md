# A data race in the consensus tests

- **Found by** a full test run.
- **Symptom.** The race detector failed every running test of the package.
- **Cause.** `require.Never` returns without waiting for its last call of the condition, which read a member's node while the cleanup cleared it.
- **Fix.** The package's tests call the condition on their own goroutine.
- **Cost.** None.
- **Test.** `TestCopyThatIsForcedAtAnotherPeerURLStopsNoOriginalMember`.
