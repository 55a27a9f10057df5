# Blocks that index iterators pinned killed a member

**Found by** random overload; the memory tester reduced it to a short load.

**Symptom:** with keys of 8 KiB and a common prefix, ordinary Puts, Gets and lists killed a member of 128 MiB, and one of 2 GiB, within a minute. The memory was outside the Go heap.

## Cause

An iterator pins the top-level index, one index block and one data block of a table in each level and each sublevel of level 0, whatever the limit of the block cache.
With such keys the top-level index was a quarter of a table, there could be 64 sublevels, and dozens of iterators were open. An iterator also keeps flushed memtables.
Lookups had no bounds, so they also opened the tables of other kinds of rows.

## Fix

- Larger data and index blocks make the indexes [far smaller](index-table-metadata.md). That alone does not help if small groups of keys share long prefixes.
- After each flush and compaction, the store computes from the tables' properties what one iterator can pin. Reads wait for that much of 3% of the budget, and the Writer starts
  only the parallel lookups that fit. While more than two flushed memtables are kept, new reads wait for the open ones. `TestReadsWaitForTheMemoryOfTheirIterators` shows the wait.
- The iterators of the Writer, of background work and of compactions cannot wait: they nest, or they are Pebble's. Instead, all writes to the index [wait](../index-package.md) while level 0 would pin more than half of that
  limit and a compaction is running. `TestLongKeysStallWritesBeforeLevel0IsDeep` shows it.
- Lookups are bounded to the key rows, and inline values have tables of their own.

A fixed limit on parallel lookups had been tried before, and still reached 92%: the cost of one lookup varies a hundredfold.

## Cost

Each read of the index that misses the read cache takes a semaphore. With long keys, fewer reads run at once and apply can stall for a compaction.
The load that killed members peaks at 81% of 128 MiB and 71% of 2 GiB (one run each).
