# A failed write of the cluster record stopped all members

**Found by** the tester of the split-brain fixes. No release had it.

**How it showed.** The witness directories or state directories were deleted under running members. One voter rebooted, and the others exited.

**Cause.** Every member writes its record at the same entry, and any error but a full disk was fatal.

**Fix.** A write creates the directory again. Any error is logged, and the write is [repeated](stale-cluster-record.md).

**Cost.** None.

**Tests.** `TestDeletedRecordDirectoriesAreCreatedAgain` and `TestFailedRecordWriteIsRepeated` in `consensus`.
