# A resumed Mirror published a newer list at the old revision

- **Found by** the client tester, by reading.
- **Symptom.** A `View` embedded a `Cache`, and its own `Commit` failed after a list. A `Mirror` that resumed at the cache's position then made that list visible under the old revision.
- **Cause.** Only the cache's `Commit` cleared the mark that a list is complete, and it had not run.
- **Fix.** The list clears the mark after the commit, whatever its result.
- **Cost.** None.
- **Test.** `TestResumedMirrorPublishesNoListWhoseCommitFailed`.
