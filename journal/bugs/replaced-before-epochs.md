# A member that was replaced under 0.2.0 still formed a quorum

- **Found by** checking an exclusion that had left the fault model without a fix.
- **Symptom.** A voter was replaced under release 0.2.0, and the cluster was upgraded. The original machine, which had not rebooted, then started with the new binary. With a lagging voter, it answered a linearizable read with an overwritten value.
- **Cause.** [Epochs](replaced-process.md) began with format 3. Both directories had a valid witness, and the epoch 0.
- **Fix.** In a cluster that was founded before format 3, a directory without an epoch is not Verified at its start, and its admission gives it one. A directory of format 1 or 2 recovers when the cluster reaches format 5 instead.
- **What failed.** Distrusting those at their start too. A majority then no longer resumed after an upgrade with all members stopped.
- **Cost.** For such a member, the first start of this release counts as a reboot. A direct upgrade from 0.1.0 or 0.2.0 has one more election, which needs every voter. The original can still form a quorum before that, which [no rule can prevent](../fault-model.md) if a majority must resume.
- **Tests.** The two scenarios of `startOriginalWithoutEpoch` in `TestScenarios`.
