# A slow log output lost the last lines at the exit

- **Found by** the reviewer of the log queue, as a lead from reading.
- **Symptom.** Once an output had taken over 250 ms for a line, the later lines were only queued. A member that then failed could exit without the lines that say why.
- **Cause.** Nothing waited for the queue before the exit.
- **Fix.** `levee serve` waits for its outputs before it returns.
- **Cost.** A blocked output delays the exit by 5 s.
- **Test.** `TestExitWaitsForASlowLogOutputButNotForABlockedOne`.
