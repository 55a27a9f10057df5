# Unread watch streams of one connection are reset without their revision

**Found by** the tester of the overload fixes. It was a regression of [an earlier fix](unread-streams-starve-their-connection.md), and in no release.

**Symptom.** A client read none of 900 watch streams on one connection for 15 s, in 128 MiB. 338 were reset, without `last_delivered_revision`.

**Cause.** Pieces that waited for a window filled the connection's share of `watch_send`. The other streams waited for memory, had nothing queued, and so counted as read and starved.

**Fix.** A watch's piece that would wait for a window, of which less than half is left, gets memory only outside a headroom of the share and of the pool. Pieces with credit use that headroom and release it at once, so no stream starves.
A large revision is now also spilled while its stream waits for memory.

**Rejected.** Requiring a window update as proof that the starved stream is read: a read stream that got under 16 KiB has sent none. It would also still reset unread streams for a read one.

**Cost.** A stream that waits this way has nothing queued, and so is not evicted. It continues, or is canceled as compacted. It has a goroutine meanwhile.

**Tests.** `TestUnreadWatchStreamsAreNotResetForAStreamThatIsRead`, `TestRevisionIsSpilledWhileItsStreamWaitsForMemory`.
