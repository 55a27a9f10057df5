# Files of 0.1.0 and 0.2.0 never got the checks against stale blocks

- **Found by** the storage tester, as the limit of the [masks](whole-stale-table.md) and the [salts](stale-run-block-spreads.md).
- **Symptom.** After an upgrade, a table or value file with the bytes of a deleted one still passed its checksums. Each snapshot and restore writes such a file again, so each could lose a write.
- **Cause.** Only new files were protected, and nothing rewrites data that no write overlaps.
- **Fix.** At format version 3, a merge that has nothing else to do rewrites one file without a salt. It uses the working space of other merges,
  and pauses on a nearly full disk or beside a checkpoint. The files themselves show what remains, so a restart continues.
- **Failed attempt.** Commit ff21090 also compacted one table without a mask each second. Its tester found two regressions, so that part is removed, and such tables stay unprotected until a compaction reaches them.
  Under 100 small Puts/s, those compactions took far more than the working space, and raised `NOSPACE` with 140 MiB free. With keys of 1.2 MB in 128 MiB, a crash during one left the index too large to open.
  The likely cause of the first is that the flushed range key shares a table with recent rows, which widens the compaction. The merge of small tables uses the same method, and has not been tested for this.
- **Rejected.** Leaving it to `Defragment`: Pebble's manual compaction keeps a table that nothing overlaps.
- **Limit.** A file is unprotected until its rewrite, which copies any stale bytes that it has by then. Nothing that those releases stored can detect them.
- **Cost.** Each member writes its values once more. The measurements here include the rewrite of tables. With 300,000 values of 1,200 bytes, three members on four cores and one disk finished 17 s after the upgrade, of which 10 s awaited the next flush.
  The p99 of 240 puts/s was 14 ms, against 10 ms without the rewrite, and the peak memory was equal. That is one run each, on a shared machine.
- **Tests.** `TestValueFilesOfAnEarlierFormatAreRewrittenAfterTheUpgrade`, `TestUnsaltedFilesAreRewrittenOnlyWithSpareSpace`. `TestWholeStaleTableOfAnEarlierFormatIsCorruption` remains expected to fail, for the limit.

Rolling upgrades of three processes under load, with that data on disks of 1,500 MiB. In the end, each member had every acknowledged key, the same hash and no old file.

| Fault | From | Result |
|---|---|---|
| SIGKILL after each rewritten file | 0.2.0, 0.1.0 | 117 and 38 kills; no member set its data aside |
| 205 to 300 MiB free | 0.2.0, 0.1.0 | No alarm and no failed put. Files that did not fit waited for space |
| 150 MiB free, which is nearly full | 0.2.0 | No file was rewritten until there was space |
| Disk filled during the rewrite | 0.2.0 | It continued once there was space |

Release 0.4.0 [migrates the earlier files](../store-migration.md), and rejects unmasked tables.
