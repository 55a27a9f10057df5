# A failed `declare-lost` took effect, and one disk then lost writes

- **Found by** the membership tester, and the loss by the reviewer of the fixes.
- **Symptom.** `declare-lost b` printed `EOF` while the demoted `c` caught up. `a` and `c` then served, with `b` still a voter. After `a` lost its disk, `a` and `b` elected without `c`, and kept 1 of 101 keys.
- **Cause.** The leader counted the demoted voter for its whole term, and only the command removed the lost one. It gave up after 14 s, and its HTTP response after 10 s.
- **Fix.** The winner removes the declared voters before any request or other change. The command waits while there is a leader, and reports any later failure as an unknown outcome.
  A removed voter may never learn of its removal, so each cluster record also has the newest barrier. A poll whose logs all lack it waits for the demoted voter.
- **Why the simulation missed it.** Its only declaration was the last step of a schedule, was repeated until it succeeded, and was followed by no disk fault.
- **A second loss,** found by the new schedules. `c` stored the winner's first entries, `a` rolled back, and `a` and `b` committed in a lower term. `c` then won a poll with its higher term, and overwrote their writes.
  A log that lacks a peer's committed entry now counts only up to its commit index. Keeping such a voter out of polls failed: once it was reinstated, they waited for it forever.
- **Cost.** One commit for each lost voter before service resumes, and a write of the cluster record at each admission. If `a` loses its state directory too, `a` and `b` are a damaged majority, which the fault model excludes.
- **Tests.** `TestDeclarationSchedules`, six scenarios of `TestScenarios`, and `TestRecordedBarrierOutlivesAnEmptyDataDirectory`.
