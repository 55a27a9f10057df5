# A stale table gave a wrong list

- **Found by** reading the code for the mistake behind [the stale log block](stale-log-block.md).
- **Symptom.** In a test, a table of one disk block held the bytes of an earlier table of the same size, as a lost write to a reused block leaves it. A list then lacked keys, without an error.
- **Cause.** Pebble's checksums cover neither a table's number nor a block's offset. Slow writes produce many tables of one block and one size.
- **Fix.** Opening a store compares the first and the last row of each table with the manifest. While it is open, it remembers a hash of the first 4 KiB of each table, and checks every read of them.
- **Failed attempt.** The first version required every listed table to exist. Pebble compacts as soon as it is open, so one restore in a load test failed on a deleted table.
- **Limit.** This covers only the ends of a table. [Masks](stale-table-extent.md) cover the rest from format version 3 on.
- **Cost.** About 200 bytes of memory for each table, and one more read of 4 KiB when its first block is not cached.
- **Tests.** `TestStaleTableUnderAnOpenStoreIsCorruption`, `TestIntactFileInPlaceOfAnotherIsCorruption`, `TestVerificationSkipsATableThatACompactionHasDeleted`.
