# Pebble's management as a package, and where writes stall

## Problem

`mvcc.engine` had 101 methods, a quarter of which knew nothing of revisions. One of them, the [stall by memory](bugs/pinned-index-blocks.md), slept and called the database
inside Pebble's `TableCreated` listener. Pebble's documentation forbids both.

## Options for the stall

| Option | Result |
|---|---|
| Block the creation of a flushed table in the file system | Not built. It keeps the contract, but the copier, a snapshot and a stop would still wait for a compaction |
| Pebble's `L0StopWritesThreshold` | It is constant and counts files, whose memory varies a hundredfold with the key size |
| Wait before each batch is committed | Chosen. Flushes continue, so level 0 can grow by the three memtables that exist then. Close to the limit, the writer measures level 0 itself after each flush, so a starved background task cannot let more through |

## Result

`storage/index` owns the options, the table accounting, the admission of iterators, the compactions and the checks of tables. `mvcc.engine` has 76 methods.

`BenchmarkApplyCompareAndSwap/local=false`, 300,000 writes, alternately on four cores of a shared machine: 2,939, 4,245 and 2,962 ns per write before, and 3,304, 2,791 and 3,192 after.
The noise exceeds the difference. A batch costs one more atomic load.
