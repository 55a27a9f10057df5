# What remains after the key index

[The decision](key-index.md) has the measurements, and `docs/internals/formats/store.md` the rows. Format 6 is unreleased, so rows can still change without a conversion.
The three tracks below share no file. Within one, keep the order. After each change to `mvcc`, run `make store-comparison-test`, and the package's tests with `-pending-seed-count 20`.

## Where things are

| Package or file | Job |
|---|---|
| `mvcc/keyindex` | `Apply` a `Batch`; `NewFinder`, `WalkVersions`, `ReadSummaries`; `CheckpointThrough`; `ApplyLateDeletions`, `RollBack`, `Import` |
| `mvcc/key_index.go` | Its options, the replay at a start, the checkpoint loop, and the rows that compaction deletes |
| `mvcc/index_walk.go`, `conversion.go` | Routing by `keyLayout`; the conversion |
| `mvcc/version_rows.go` | All reads of format 5. It stays as long as such stores open |
| `mvcc/summaries.go` | `ReadSummariesInStep(range, at, isCandidate)` of the Store and the Writer. Its one user is `apply/compare_summaries.go` |
| `mvcc/sparse_range.go` | Compacts the dead rows that walks step over, in any direction and for lease rows |

## Track 1: prove it under load (`keyindex`, `mvcc/options.go`, `storage/index`)

1. **Run the storm set and `levee-bench writes` against the parent of commit 66169d23,** three times each, on a quiet machine. No storm has compared the two. Start with the cloud disks and `small-memory`.
   Find out why the value store now writes more. If a restart takes over 5 s, limit a table's changes to about 500,000.
2. **A checkpoint reads each key's row, serially.** Apply has read that block up to 30 s before. If it has left both caches, a slow disk reads it twice, and apply waits once both tables are full.
   If so, let a few goroutines seek ahead of `tableWriter.remaining`, as the Writer's prefetch does. Export the time for which `Apply` has waited, the checkpoints and the tables' size as metrics first; there are none.
3. **Memory.** The tables add up to 6% of the budget to the cache `index_tables`, and do not follow a budget that changes. Give them a `budget.Cache` that sets `TableBytes`.
   Take the room from the memtables, which no longer merge anything. A read at an old revision opens up to three iterators, but is admitted as one, and by the key rows' tables during a conversion.
   A read-only store keeps the whole replay in memory: up to two of the writer's tables, whatever its own budget.
4. **Cheaper writes.** In this order: a table that is sealed at three quarters of both tables' memory, since the sealed one lives only briefly; one seek that stops at the first level with the key;
   versions encoded as differences from their successor (about 16 bytes instead of 28); a level 0 threshold between 4 and 14.
5. An old read of a key with many versions in one table follows their chain. A filter for an old `mod_revision` steps over the table's later changes of other ranges. Both are bounded by the table.

## Track 2: use the summaries (`read/scan`, `write/execute`, `write/apply`)

A `Summary` has a range, exact totals if `IsCounted`, and bounds of the four attributes. The caller walks what is not counted: both ends of the range, pending deletions, and ranges with over 64 creations and deletions since the read point.
One call covers about a million keys in about 1 ms, and its result takes up to 384 KiB, so call it inside a step and keep nothing.

1. **Counts.** In `countKeys`, use them for a read point inside a revision, which now walks. Then measure pages against the count tables. If a page is no slower, delete `count_builder.go`, `build_slots.go` and most of `count.go`.
2. **Filters.** Give `walk` an `isCandidate`. After 1,024 rejected keys, let each step of `advanceWalk` skip the counted summaries that it rejects, and add their counts to `keyCount`. Descending walks need a descending `ReadSummaries`.
   Then see whether the change tables are still needed.
3. **A sort with a small limit** by a revision or the version. Visit the summaries in the order of their bounds, and stop once the heap's last item beats the next bound. `isCandidate` is that comparison.
4. **Read-only range compares.** Move `proveRangeCompare` to the `View` interface. A compare that fails still walks up to its first failing step, because that decides its cost.
5. A large sort is unrelated to the index: it needs runs on disk.

## Track 3: conversion, disk space and special cases (the rest of `mvcc`)

1. **Upgrade real clusters** from 0.5.0 under load, with kills and snapshots during the conversion, and on a nearly full disk. So far only the store's own crash tests do that.
   Add a fixture of format 6, and one that is half converted, when the format is frozen.
2. **One key is converted in one step.** Its memory is bounded, but a million versions stop apply for about a second. Write the rows of old versions before taking the lock.
   A crash within such a key can leave history rows that no compaction deletes. No read sees them.
3. The conversion pauses while a deletion is pending or the disk uses its reserve. Report its progress in `levee status`. Until it ends, key rows are inserted on the apply goroutine, which is slower than in 0.5.0.
4. **Delete `empty_ranges.go` and `Writer.emptyRange`.** They still hide the keys of a pending range deletion, and a run of tombstones before its compaction.
   For the first, skip the summaries inside the deletion whose `ModRevision` is below its start. For the second, compact a range after a checkpoint that deleted most of its rows.
5. The disk credit and `GetDeletionSizeBytes` assume that apply writes a key's rows. They now follow by up to two tables, and a deleted row carries up to eight versions.
   The index of `production` is about 40% larger, mostly in level 0. A key that is never written again keeps up to seven compacted versions; `Defragment` could rewrite it.
6. `VerifyRows` looks each event up in converted stores, so it misses a surplus row. Check the summaries against the current rows there.
7. Runs that are compressed by block: [the measurements and the steps](compressed-runs.md).
