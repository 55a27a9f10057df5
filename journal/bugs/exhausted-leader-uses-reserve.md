# An exhausted leader wrote its whole reserve, and never returned

**Found by** the tester of the core. Release 0.4.0 has it.

**How it showed.** After `MoveLeader` to a nearly full voter, Puts took its last 96 MiB within a second. It could then neither discard its data nor start.

**Cause.** An exhausted follower refuses entries, but a leader stores each one, and the healthy followers supplied the credit.
The transfer away waited for a backoff that earlier transfers had raised to 16 s. A stopping leader chose its successor without regard to disk space.

**Fix.** Puts have no credit while the leader is exhausted, however it became the leader. Its first transfer ignores the backoff. A stopping leader prefers a successor with space.

**Cost.** Puts wait about a second for the transfer.

**Tests.** `TestExhaustedLeaderDelaysPutsDespiteTheCreditOfAMajority` in `capacity`; `TestExhaustedLeaderLeavesDespiteRecentTransfers` and `TestStoppingLeaderChoosesASuccessorWithDiskSpace` in `protocol`.
