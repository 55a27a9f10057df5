# The checker took a survivor's uncommitted write for a violation

- **Found by** repeated runs of the tests: one of six, on loaded cores.
- **Symptom.** `TestSpaceAndRecoveryFaults/forced-recovery` reported that the recovered keys were those of no revision.
- **Cause.** The survivor had led when it was killed. Its log ended with a write whose client got no answer, and which the next leader replaced. `--force-new-cluster` commits the whole log,
  as it must: the survivor cannot know which of those entries were acknowledged. That write's value was the only one that the old cluster never had.
- **First fix, too loose.** Each key could differ from a revision by any action of a pending write, and every earlier failed write counted as pending. So one failed delete hid the loss of any key in its range.
- **Fix.** The checker searches for the log's tail. It executes pending writes on its model, each at most once, with their conditions, and the result must equal the recovered keys in every field, revisions included.
  A write is no longer pending once it was applied, or refused before the revision's own write began. Keys with a lease, which were ignored, are compared too, unless all keys of that lease are gone.
- **Cost.** The search is exponential in the writes that leave no trace. A recovered `mod_revision` fixes the position of its write, and commuting orders are visited once. After 20,000 states the check fails.
- **Measured.** Ordinary runs rarely leave a tail, so eight passing runs proved little. With the survivor made leader and its followers killed first, the first search, in the order of the history, had not ended after 20 minutes.
  It now tries first the write that a recovered key needs soonest. Real tails of 4, 8, 9 and 134 writes, the last among 2,371 pending ones, took 5, 9, 11 and 135 states.
- **Limit.** A delete that timed out and was never applied can explain the absence of exactly the keys that it would remove. No client can tell that from a delayed request, and the check of an ordinary history accepts the same.
- **Tests.** `TestForcedRecoveryMayIncludeOnlyPendingWrites`, `TestOnlyAPossibleDeleteExplainsAMissingKey`, `TestAppliedDeleteDoesNotExplainALaterLoss`.
