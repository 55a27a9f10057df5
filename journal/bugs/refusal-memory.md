# Refused calls held memory outside the ledger

**Found by** random overload: seed 31, round 5, had up to 122 MiB unaccounted in 512 MiB, against a limit of 67.

**Causes.** The round has 3,386 TLS connections that send calls and never read.

- A reader waits while four refusals are unwritten, but that wait ended when the connection closed. The reader then passed every call in its buffer to grpc-go, which starts a goroutine for each. The excess came when the clients disconnected.
- Those four refusals were charged nowhere, and a TLS record buffer of 18 KiB counted as 4.

**Fix.** The reader of a closed connection fails at its next call. Refusals and record buffers count as socket memory.

**Failed attempt.** Counting alone left up to 116 MiB unaccounted. It also put the sockets above their limit more often, which exposed a further bug:
a healthy connection was closed as stalled, because 39 bytes were unacknowledged in two sweeps. Now that takes 4 KiB of unsent output.

With all three changes, seven minutes of that round had at most 55 MiB unaccounted, and 83% of the budget.

**Cost.** None measured.

**Tests.** `TestClosedConnectionStartsNoBufferedCall`, `TestRefusalsAndRecordBufferOfAWaitingReaderCountAsSocketMemory` and `TestLateAcknowledgementOfASmallResponseClosesNoConnection`.
