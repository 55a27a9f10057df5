# A backup waited forever for a hung disk while no client wrote

**Found by** the tester of the archive's fixes, with a paused FUSE file system.

**Cause.** A member gave up only when it stalled, which needs an unapplied entry. Clients do not limit the wait for the first response, because backups queue. A backup behind two hung ones waited too.

**Fix.** The member answers `FailedPrecondition` once none of its backups has made progress for 75 s, and the commands use the next endpoint.

**Cost.** A member that needs longer than that to link and check its files gives a backup only with `--allow-stale`, which [waits for its last endpoint](stale-backup-waits-for-a-hung-disk.md). So does a member of release 0.4.0.

**Test.** `TestBackupOfAHungDiskTimesOutAlsoWithoutASlot`.

**Without the fix.** Without the timeout, the test hangs. It calls `CreateBackupWithTimeout` itself, and so did not cover the server's use of it. `TestBackupIsRefusedWhileNoOtherMakesProgress` in `api` now does, and fails if the server calls `CreateBackup`.
