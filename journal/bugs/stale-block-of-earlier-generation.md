# A stale block of an earlier generation gave wrong answers

- **Found by** the reviewer of the storage changes, by reading [the masks of tables](stale-table-extent.md). The search for the same mistake found it in the runs.
- **Symptom.** In tests, a file held bytes of the file with its name in another store, as a lost write to a reused extent leaves them. With 128 KiB in a table, a read of an existing key found nothing.
  With one block of a run, a list returned the value that the other store had for that key and revision. Neither gave an error.
- **Cause.** A table's mask depended only on its name. Names repeat after a snapshot, a restore or an emptied directory, and after a crash for the tables that no manifest had recorded.
  A run's record is identified by its key and revision, which repeat in a new cluster and after `--keep-revisions`. Log segments were not affected, because each has a random salt.
- **Fix.** Half of each mask is random. A table ends with a known magic number, so a reader derives that half from the last 8 bytes, and nothing more is stored. A stale end would bring its own salt, so opening a table checks it against the first block.
  A value from a run is compared with the checksum in its index row, as one from the log already was.
- **Rejected.** One salt for each store, in the manifest: a snapshot copies it, so the receiver's next tables would repeat the names and masks of its former ones.
- **Limit.** Rows from before format version 3 have no checksum, and their tables no mask.
- **Cost.** A read of 4 KiB when a table is opened, and a comparison of 4 bytes for each value.
- **Tests.** `TestTableExtentOfAnEarlierGenerationIsCorruption`, `TestRunOfAnEarlierClusterIsCorruption`, `TestValueStoreOfAnEarlierClusterIsCorruption`, `TestTableThatEndsWithTheSaltOfAnEarlierOneIsNotOpened`, `TestDamagedTableSaltIsCorruption`.
