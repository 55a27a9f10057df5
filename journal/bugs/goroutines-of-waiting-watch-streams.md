# One large event for many watch streams, then a disconnect, OOM-killed a member

**Found by** the tester of the last memory fixes. 0.4.0 has it too.

**Symptom.** A member of 512 MiB had 26,000 watch streams of one key. One Put wrote 300 KB there, and all connections closed 2.5 s later, during a pause of 100 ms.
The member was OOM-killed in 3 of 4 runs. Before the close, live memory exceeded the ledger by 155 MiB.

**Cause.** A stream is not charged for a stack. Each stream within a large revision had one goroutine that renewed its pin (`holdPin`), and one that waited for `watch_send` (`awaitMemory`).
After 5 s, a blocked stream would have got a third, which waits for its turn to spill (`startSpill`).

**Fix.** One goroutine of the hub renews all pins. The other two waits go through a `taskQueue` each, which has 256 workers and at least one for each connection with a task.
A worker takes only tasks of its own connection, so the pool still decides the order of clients. A stream that ends removes its queued tasks.

**Rejected.** A plain limit on the waiters: streams that are not read wait for credit, and would hold every worker. That can still happen within one connection, so the monitor also tries to reserve memory for each queued stream.
A timer for each pin: all of them would expire together, and each starts a goroutine.

**Result.** The tester's scenario has 450 goroutines before the close instead of 50,000, and 64% of the budget instead of up to 88%. The peak during the close was 72 to 83% in 14 rounds. That rest is [the stacks of ending streams](stacks-of-ending-streams.md), which stay open.

**Cost.** With over 256 waiting streams, one that shares its connection with unread streams can wait a further 250 ms for each piece. A queued task takes about 150 bytes that are not charged. A member admits as many streams as before.

**Not changed.** `checkCatchUpCredit` and `startResumption` still start one goroutine for each stream that waits there. Neither was measured with this many streams.

**Tests.** `TestWaitingStreamsHaveBoundedGoroutines` had 1,000 and 2,000 goroutines for 1,000 streams without the fix. `TestQueuedMemoryWaitEndsWhileWorkersAreBlocked` covers the monitor's part.
