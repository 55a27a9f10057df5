# An abandoned restore suspends a cluster that was itself restored (open)

- **Found by** the tester of the consensus fixes.
- **Symptom.** A restore was abandoned with `--replaces-cluster-id`, and one machine ran its directory for 6 s. The cluster in use, which came from an earlier restore, refused all clients until an operator acted.
- **Cause.** Each cluster names the other as a predecessor, and the two statements have no order. A restored cluster then suspends itself.
- **No fix yet.** Preferring the later name to the one from the founding was rejected by reasoning. If the operator returns to the restore, its predecessors do not change, and the other cluster would serve old data.
  A fix needs a replicated order of the replacements. The manual now states the limit.
- **Test.** `TestAbandonedRestoreSuspendsNoRestoredCluster` is expected to fail.
