# A whole stale table of an earlier cluster gave wrong answers

- **Found by** the storage tester.
- **Symptom.** A table of one disk block had the bytes of the table with its name in an earlier cluster with nearly the same writes. A list lacked an acknowledged key, and `snapshot save` verified the backup.
- **Cause.** A [table's salt](stale-block-of-earlier-generation.md) is derived from its own end, and every new index started at the same file number. Only the first and last row were compared with the manifest.
- **Fix.** Each opening raises the next file number to the current time in microseconds, through an empty temporary file that Pebble takes into account and deletes. The name is half of the mask.
- **Rejected.** Storing each salt: Pebble's manifest has no field for it, and a second file needs a sync for each table. A mask from the cluster's ID: that repeats with the same flags.
- **Limit.** Tables from before format version 3 have no mask until a compaction rewrites them; [forcing that failed](files-of-earlier-formats.md). With such tables, 7 of the tester's 224 cases of damage gave a wrong answer or a wrong verified backup, and with masked ones 0 of 231.
  Nothing that those releases stored tells a stale table with the same size and bounds from the real one.
- **Cost.** One empty file and one directory sync for each start or installed snapshot. Table names have 16 digits.
- **Tests.** `TestWholeTableOfAnEarlierClusterIsCorruption`. `TestWholeStaleTableOfAnEarlierFormatIsCorruption` is expected to fail.

Release 0.4.0 [migrates the earlier files](../store-migration.md), and rejects unmasked tables.
