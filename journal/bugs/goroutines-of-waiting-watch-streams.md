# One large event for many watch streams, then a disconnect, OOM-killed a member

**Found by** the tester of the last memory fixes. 0.4.0 has it too.

**Symptom.** A member of 512 MiB had 26,000 watch streams of one key. One Put wrote 300 KB there, and all connections closed 2.5 s later, during a pause of 100 ms.
The member was OOM-killed in 3 of 4 runs. Before the close, live memory exceeded the ledger by 155 MiB.

**Cause.** A stream is not charged for a stack. Each stream within a large revision had one goroutine that renewed its pin (`holdPin`), and one that waited for `watch_send` (`awaitMemory`).
After 5 s, a blocked stream would have got a third, which waits for its turn to spill (`startSpill`).

A stream that ended started two more: one of `context.AfterFunc`, and one that skipped the charge so that a stream can always end. Random overload in 2 GiB once had 76,000 of those, with 239 MiB of stacks.

**Fix.** [Streams wait with callbacks](../stream-callbacks.md).

**Tests.** `TestStreamsThatWaitForMemoryHaveBoundedGoroutines`, `TestSpillingStreamsHaveBoundedGoroutines` and `TestStacksOfEndingStreamsAreCharged`.
