# A cgroup limit below the fixed sizes OOM-killed the member

**Found by** the tester of the known issues.

**Symptom.** A member that had started with 2 GiB was killed by a small storm after its limit was lowered to 256 MiB.

**Cause.** The monitor shrinks only the shared memory. The fixed sizes and the floors, about 35% of the budget, stayed.

**Fix.** Below that sum, the member restarts within its process, with the new limit as its budget. It exits with a message if that budget is too small.

**Cost.** Its clients reconnect.

**Test.** `TestMemberRestartsBelowTheFixedSizesOfItsBudget`.
