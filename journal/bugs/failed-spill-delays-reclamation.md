# A paused client without a spill delays reclamation

**Found by** a developer, as the remainder of [an earlier fix](compacted-message-ends-idle-watches.md).

**Symptom.** A client was paused inside a large revision that the member could not copy to its disk. Compaction freed no space for 10 minutes, and a snapshot ended the stream.

**Cause.** The store was the only other source of the rest of the message.

**Fix.** The member copies that rest to memory, as one piece that is charged to the client, and releases its pin.

**Cost.** Up to a fifth of what `watch_send` can hold, which the stall rule reclaims if others need it.

**Open.** No fix is possible for a message that fits neither disk nor memory. Its length was sent, and gRPC can end a begun message only with its stream. Its bytes are only in the store, so the member either keeps that
from reclamation and from a snapshot, or ends the stream. It keeps it from reclamation for 10 minutes, and ends the stream for a snapshot, without which it would stop serving. Idle watches [usually outlive the latter](idle-range-watch-resumes-as-compacted.md).

**Tests.** `TestPausedClientWithoutASpillDelaysNoReclamation`, `TestSnapshotAfterAFailedSpillEndsNoStream`.
`TestPausedClientWithoutDiskOrMemoryDelaysNoReclamation` and `TestSnapshotWithoutDiskOrMemoryEndsNoStream` are expected to fail.
