# A stale extent in the middle of a table hid keys

- **Found by** reading the limit of [the fix for stale tables](stale-table.md).
- **Symptom.** In a test, 128 KiB in the middle of a table held the bytes of an earlier table, as a lost write to a reused extent leaves them. A read of an existing key found nothing, without an error.
- **Cause.** Pebble's block checksums do not cover the table's number. Keys of one size that do not compress give two tables the same block offsets and sizes.
- **Fix.** From format version 3, a table is stored XORed with a hash of its name. Release 0.2.0 would take such a table for corruption and set the directory aside, so the value store's manifest first goes to version 3, which that release refuses.
- **Other attempts.** The first test passed without the fix: Pebble's sequence numbers had different widths in the two tables, which shifted the blocks. A file of page checksums beside each table would need a second sync, and handling in every snapshot.
- **Limit.** A table of an earlier generation with the same number had the same mask, until [tables got a salt](stale-block-of-earlier-generation.md).
- **Cost.** One XOR pass over each block that is written or read from the disk, and a read of 8 bytes when a table is opened. Pebble's own tools cannot read the tables. Earlier tables stay unmasked until a compaction rewrites them; [forcing that failed](files-of-earlier-formats.md).
- **Test.** `TestStaleExtentInTheMiddleOfATableIsCorruption`, `TestReleasedBinaryIsRefusedAfterUpgrade`.

Release 0.4.0 [migrates the earlier files](../store-migration.md), and rejects unmasked tables.
