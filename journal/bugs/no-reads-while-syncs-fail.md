# A member served nothing while `fsync` found no space (partly open)

**Found by** the tester of the known bugs.

**How it showed.** After the first `ENOSPC` from `fsync`, the member answered not even serializable reads, and tried to start once a second.

**Cause.** A repeated sync can succeed without having written the data, so the member stopped at once. Each start must sync too.

**Fix.** The failed sync of a running member does not return until a separate probe file can be synced, and then returns its error. Until then the member has a hung disk, which it already handles.

**Cost.** A leader hands over as after a hung disk, instead of at once. The probe writes 1 MiB each second.

**Still open.** A member that starts meanwhile serves nothing. Two designs were rejected by reading:

- Ignoring the errors until the start has ended lets Pebble delete its old manifest for a new one that is not durable. Raft would also acknowledge the log's tail, which may exist only in the page cache.
- Serving the store read-only needs no sync, but that has only the last flush. Reads would go back behind what the member had answered, and a revoked user would have access again. Replaying the log needs a writable index.

**Tests.** `TestRunningMemberServesReadsAndAcknowledgesNothingAfterASyncFindsNoSpace`. `TestMemberServesReadsWhileSyncsFindNoSpace` is expected to fail.
