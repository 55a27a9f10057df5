# The metadata of index tables killed members at every start

**Found by** the memory tester (long keys), the storage tester (slow writes) and the tester of known faults (an import).

**Symptoms**, all in 128 MiB with default flags:

- 84,000 leased keys of 8 KiB with a common prefix killed three members, and each later start within a second.
- 20,000 slow Puts of ascending long keys did the same. Short keys left 16,500 tables for an index of 80 MiB.
- An etcd snapshot with 150 keys of 1.4 MB took 1,500 MiB to restore, and more at each start.

## Cause

Pebble keeps the first and the last key of each table on the Go heap. It copies all of them into one growing buffer to write a manifest, which it also does at each start,
and the Go memory limit was not yet set then. Nothing charged that memory or limited the number of tables. Two things made that number large:

- A key of 8 KiB filled a block of 8 KiB, so the table's index had a whole key for each row. Its uncompressed size counts toward the table's target size.
- Pebble rewrites only tables that overlap. Event rows and ascending keys never do, so the small tables of slow flushes stayed.

## Fix

| Part | Test |
|---|---|
| Blocks have 16 KiB, so a common prefix is stored once for about 200 rows | `TestLongKeysWithCommonPrefixNeedFewTables` |
| A background loop merges adjacent small tables. Pebble has no call for that. The loop writes a `RangeKeyUnset` over them, which changes no row, and compacts it | `TestSmallTablesOfSlowWritesAreMerged` |
| The ledger is charged for the metadata. Above 6% of the budget the member refuses keys of over 256 bytes, and frees compacted rows at once | `TestTableMetadataIsChargedAndLimited`, `TestFullIndexRefusesOnlyLongKeys` |
| At four times that it raises `NOSPACE`, which also stops short keys | `TestFullIndexRaisesTheAlarm`, `TestDeletingAllKeysOfAFullIndexStaysBelowTheHardLimit` |
| An import stops at the same limit | `TestImportRefusesKeysThatExceedTheBudget` |
| The Go memory limit is set before the store opens. An index that cannot open in the budget gives an error with the budget that it needs | `TestOpenStatesTheBudgetThatTheIndexNeeds` |
| `--max-key-bytes` may be at most 1/1024 of the budget. Three keys of 1.4 MB took 98% of 128 MiB before the first refusal | `TestKeyLimitMustFitTheBudget` |

Rejected: hashing long keys loses their order. Point tombstones in place of the range key are dropped above the last level if they fall between two tables of one key each.

**Failed attempt:** the first version raised `NOSPACE` at 6%, with tables of half the size. Deleting 12,783 leased keys of 7.7 kB then raised it in random overload, because a deletion doubles the rows
until the next compaction, and the alarm stayed. The second version stayed full after all keys were deleted and compacted: the rows of the compaction revision's deletions
needed a later revision to be reclaimed. The purge now deletes them too.
The third had limits of 9% and 18%. A tester deleted all keys of a full index, and reached 24%: the rows double, but the tables nearly triple.

## Cost

- A lookup that misses the cache reads 16 KiB instead of 8.
- 128 MiB holds about 20,000 leased keys of 8,000 random bytes. Before, it was killed at 123,000.
- No format changed: earlier releases read these tables.
