# A failed `declare-lost` left a full disk in every quorum

- **Found by** the tester of the consensus fixes. [An earlier fix](failed-declaration-loses-writes.md) had caused it.
- **Symptom.** `b` was exhausted, `c` was dead, and `a` rebooted. `declare-lost c` timed out without naming the full disk. When `c` started again, it committed its own removal, and no later write committed.
- **Cause.** The election ignored disk space. Its barrier waited for `c`, and the winner removed `c` once that had committed.
- **Fix.** An election without declared voters starts only if a majority of the voters has answered and can store its barrier. Otherwise the command's error names the full disks.
  A disk can still fill after the poll. So a declared voter that has returned and stored an entry of the winner is removed only by the command, which checks the remaining disks.
- **Cost.** The operator repeats the command after adding space. A winner that counts a demoted voter still removes a returned one, because writes could otherwise be lost.
- **Tests.** Three scenarios of `TestScenarios`: "declared lost beside a full disk", and "disk fills after the election of a declaration".
