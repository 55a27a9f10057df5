# A learner from before a restore stopped a forced member

**Found by** the tester of suspected faults, from a lead of the consensus tester.

**How it showed.** A restore left a learner running. After a later `--force-new-cluster`, the only member exited as a second cluster, and refused to start again.

**Cause.** The forced state dropped `restoreID`, which marks the cluster from before the restore as replaced.

**Fix.** The forced state keeps it. That costs nothing.

**Test.** `TestLearnerFromBeforeARestoreDoesNotStopTheForcedMember` in `consensus`.
