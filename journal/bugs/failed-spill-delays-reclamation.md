# A paused client without a spill delays reclamation

**Found by** a developer, as the remainder of [an earlier fix](compacted-message-ends-idle-watches.md).

**Symptom.** A client was paused inside a large revision that the member could not copy to its disk. Compaction freed no space for 10 minutes, and a snapshot ended the stream.

**Cause.** The store was the only other source of the rest of the message.

**Fix.** The member copies that rest to memory, as one piece that is charged to the client, and releases its pin.

**Cost.** Up to a fifth of what `watch_send` can hold, which the stall rule reclaims if others need it.

**Open.** A fragment that another one follows [is not copied](failed-spill-cancels-fragmented-watch.md). A message that fits neither disk nor memory can only be kept in the store or abandoned with its stream. Idle watches [usually outlive the latter](idle-range-watch-resumes-as-compacted.md).

**Tests.** `TestPausedClientWithoutASpillDelaysNoReclamation`, `TestSnapshotAfterAFailedSpillEndsNoStream`.
`TestPausedClientWithoutDiskOrMemoryDelaysNoReclamation` and `TestSnapshotWithoutDiskOrMemoryEndsNoStream` are expected to fail.
