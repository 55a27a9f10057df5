# A restore on a nearly full disk reported success, and left a corrupt store

- **Found by** reading the callers of `Close`, for [another fix](flaky-close-flush.md).
- **Symptom.** In a test with 512 KiB of free space, the restore succeeded. Opening its result gave `the index has applied entry 1, but the log starts at entry 3`.
- **Cause.** The new membership and the revision bump are in no log entry, and only the flush in `Close` made them durable. `Close` skips that flush if a memtable might not fit.
- **Fix.** The restore flushes the index itself, without a timeout. If the disk fills, the restore fails.
- **Cost.** None.
- **Test.** `TestRestoreIsDurableOnANearlyFullDisk`.
