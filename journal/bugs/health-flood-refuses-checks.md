# A flood of health checks made the member refuse the operator's

- **Found by** [random overload](../random-overload.md): seed 5674745873452192445, round 85, in 128 MiB.
- **Symptom.** Beside 3,440 clients that sent `Check` calls and never read, 2 or 3 of about 65 health checks of another client were refused, in each of three runs.
- **Cause.** A call could not wait for `health_streams`. The flood's calls end too soon to be preempted, and its next ones took the freed memory.
- **Fix.** A check that is its connection's only stream waits up to 1 s in the pool's queue, which gets freed memory first. Three runs of that round had no failed check.
- **Rejected.** Pausing like a write: the reader predicts only one class of calls. Prepaying a check with each connection would take 19 KiB of each.
- **Cost.** Later frames of that connection wait too.
- **Test.** `TestHealthCheckGetsFreedMemoryBeforeAFloodOfChecks`.
