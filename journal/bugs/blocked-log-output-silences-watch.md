# A watch was silent on a hung disk that also held the log output

- **Found by** the tester of the [rule for stalled members](silent-watch-on-stalled-member.md).
- **Symptom.** With the data and `--log-outputs` on one frozen volume, a `hasleader` watch had neither its event nor an error after 50 s.
- **Cause.** The logger wrote synchronously. The first warning about the disk blocked its goroutine, which could hold the mutex of consensus.
- **Fix.** Each output has a queue of 256 KiB. A line waits up to 250 ms for an idle output, and not at all for a blocked one. Lines beyond the queue are dropped
  and counted.
- **Rejected.** A queue that never waits would lose the last lines before a crash.
- **Cost.** One goroutine start for each line. Lines that a blocked output has not taken when the process exits are lost.
- **Test.** `TestBlockedLogOutputBlocksNoCallerAndCountsDroppedLines`.
