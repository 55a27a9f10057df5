# One large event for many watch streams, then a disconnect, OOM-killed a member

**Found by** the tester of the last memory fixes. 0.4.0 has it too.

**Symptom.** A member of 512 MiB had 26,000 watch streams of one key. One Put wrote 300 KB there, and all connections closed 2.5 s later, during a pause of 100 ms.
The member was OOM-killed in 3 of 4 runs. Before the close, live memory exceeded the ledger by 155 MiB.

**Cause.** A stream is not charged for a stack. Each stream within a large revision had one goroutine that renewed its pin (`holdPin`), and one that waited for `watch_send` (`awaitMemory`).
After 5 s, a blocked stream would have got a third, which waits for its turn to spill (`startSpill`).

**Partial fix.** One goroutine of the hub renews all pins. Spills go through a `taskQueue`, which has 256 workers and at least one for each connection with a task.
A stream that waits for memory still has its goroutine.

**Failed attempt (7e2d608).** The waits for memory had such a queue too, and the monitor tried to reserve memory for the queued streams every 250 ms. That gave 450 goroutines, and 72 to 83% in 14 rounds.
The tester of that fix then showed that unread streams hold all workers of their connection, because they wait for credit. A stream that was read beside 300 of them got 0 of 441 events in 44 s: the monitor's attempt never joins the pool's fair queue.
A silent watch under stalled clients is likelier than this scenario, so that part is undone, and the tester's two scripts pass again. No test in the tree shows that starvation. Untried: a callback for credit, in place of a blocked worker.

**Rejected.** A plain limit on the waiters: streams that are not read wait for credit, and would hold every worker.
A timer for each pin: all of them would expire together, and each starts a goroutine.

**Result.** The tester's scenario has 26,000 goroutines before the close instead of 50,000, and about 70% of the budget instead of up to 88%. No member was killed in three runs of nine rounds, against 3 of 8 rounds before.
**The peak during the close reached 93%, so a kill is not excluded.** [The stacks of ending streams](stacks-of-ending-streams.md) contribute to it.

**Cost.** A queued spill takes about 150 bytes that are not charged. A member admits as many streams as before.

**Not changed.** `checkCatchUpCredit` and `startResumption` still start one goroutine for each stream that waits there. Neither was measured with this many streams.

**Tests.** `TestSpillingStreamsHaveBoundedGoroutines` had 2,000 goroutines for 1,000 streams without the fix. `TestStreamsThatWaitForMemoryHaveBoundedGoroutines` is an expected failure.
