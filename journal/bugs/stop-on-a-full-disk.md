# A stop on a full disk waited for 30 s, or panicked

- **Found by** the tester of the known bugs.
- **Symptom.** If each `fsync` failed with `ENOSPC`, the stop took over 30 s. If the disk filled between the last flush and its manifest write, the process panicked. No key was lost.
- **Cause.** Pebble repeats a failed flush forever, and the stop waited for it. Pebble cannot continue after a failed manifest write.
- **Fix.** The first failure ends the wait for the last flush. A fatal error from a full disk exits with a message and status 1.
- **Cost.** The next start replays more of the log.
- **Tests.** `TestCloseDoesNotWaitForAFlushWhoseSyncFails` and `TestManifestWriteOnAFullDiskExitsWithoutAPanic`.
