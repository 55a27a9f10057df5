# A lost voter of release 0.4.0 elected a leader with an emptied voter

- **Found by** the tester of the consensus fixes.
- **Symptom.** `b`, which ran 0.4.0, was declared lost beside the demoted `c`. `a` lost its data directory, and `b` started while `c` was paused. `a` returned an overwritten value, and acknowledged writes.
- **Cause.** Only the poller compared the logs with the [recorded barrier](failed-declaration-loses-writes.md), and 0.4.0 ignores that field.
- **Fix.** A poll request says whether its sender makes that comparison. If not, the voter makes it before it grants its vote.
  Refusing every such candidate was rejected by reasoning: a voter cannot see that all voters have answered, or that the operator has waived the others.
- **Cost.** One optional field. If no running voter has the recorded entry, a candidate of an earlier release must be upgraded before `declare-lost` or `--trust-disk` can elect it.
  A voter that itself runs 0.4.0 records no barrier, and has no such protection.
- **Tests.** Two scenarios of `TestScenarios`, "removed voter of an earlier release returns".
