# The checker took a survivor's uncommitted write for a violation

- **Found by** repeated runs of the tests: one of six, on loaded cores.
- **Symptom.** `TestSpaceAndRecoveryFaults/forced-recovery` reported that the recovered keys were those of no revision.
- **Cause.** The survivor had led when it was killed. Its log ended with a write whose client got no answer, and which the next leader replaced. `--force-new-cluster` commits the whole log,
  as it must: the survivor cannot know which of those entries were acknowledged. That write's value was the only one that the old cluster never had.
- **Fix.** After a forced recovery, the keys may differ from a revision by the writes that were pending at it. Restores are checked as before. The saved history now passes, and fails without any one of nine sampled keys that have no lease.
- **Limit.** The checker does not evaluate the conditions or the order of those writes, and counts every earlier failed write as pending. So such a delete hides the loss of a key in its range.
- **Test.** `TestForcedRecoveryMayIncludeOnlyPendingWrites`.
