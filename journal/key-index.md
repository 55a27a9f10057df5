# The key index: current state and history apart

## The problem

Up to format 5, every version and every tombstone had a row in one key order. So a read stepped over the history of its range, and each version cost
a random insertion, several rewrites and a later deletion. `BenchmarkListBesideHistory` lists 500 keys. On release 0.5.0, in CPU µs for each list:

| | Alone | Beside the history | After its compaction |
|---|--:|--:|--:|
| 6,000 versions of each: ascending; descending | 81; 107 | 8,507; 14,194 | 11,951; 806,989 |
| Among 500,000 deleted keys | 67; 70 | 135,757; 216,762 | 91; 49,728 |
| A lease's keys, among 500,000 deleted ones | 57 | 16,024 | 20,780 |

All figures here are from four cores of an AMD EPYC VM whose load average was 40 to 90. They are single runs unless stated, and the same run varied by up to 30%.

## Five layouts

Commit 1d0c433c has them, in `internal/storage/mvcc/layouts`. They run on Pebble with the product's options, beside event rows, a flush every 10 s and a compaction every 15 s.
A write looks its key up unless that changed in the last 10 s. Lists read pages of 500 keys, and each answer is compared with the driver's log.

| Layout | Rows |
|---|---|
| Present | One for each version, written through |
| Sorted | The same, written at sorted checkpoints. The smallest change |
| Through | A current row, and a row with the superseded version, both written through. No table in memory |
| Intervals | A current row. History rows and deleted keys by checkpoint, then key, dropped by range deletions. A mask in each row names the checkpoints that changed its key. It never reads a row to write it |
| Chained | A current row with the key's last versions, up to N. Full rows and deleted keys move to rows of their own, in key order |

**`production`:** 2 million objects (Zipf), 100,000 heartbeat keys with 80% of the writes, 4.5 million versions of history, a budget of 2 GiB, and tables of 32 MiB.
The driver and the event rows alone take 1.2 µs and 55 bytes.

| | Present | Sorted | Through | Intervals | Chained, N = 1 | 4 | **8** | 16 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| CPU µs for a write | 15.7 | 11.7 | 19.7 | 6.7 | 13.6 | 8.7 | 7.7, 7.5 | 7.3 |
| Disk bytes for a write | 435 | 368 | 446 | 132 | 395 | 353 | 345, 286 | 274 |
| Objects now, ns for a key | 235 | 276 | 146 | 285 | 570 | 380 | 550, 258 | 441 |
| 30 s old | 246 | 218 | | 681 | 349 | 223 | 248, 272 | 434 |
| 5 minutes old; descending | 288; 428 | 342; 338 | | 1,339; 3,736 | 818; 912 | 251; 317 | 272, 307; 378, 351 | 472; 509 |
| Heartbeats now; descending | 2,725; 8,873 | 2,817; 13,309 | 586; 720 | 1,058; 1,457 | 1,298; 1,563 | 906; 1,234 | 920, 970; 1,087, 1,155 | 2,881; 3,181 |
| 5 minutes old; descending | 2,862; 9,351 | 7,062; 15,755 | | 4,215; 6,624 | 7,519; 8,049 | 3,400; 3,779 | 2,207, 1,863; 4,096, 3,022 | 7,668; 9,444 |
| Uniform Get, µs | 13.0 | 17.0 | 9.9 | 11.8 | 10.0 | 9.6 | 9.7, 10.3 | 13.9 |

The second figures of N = 8, and those of N = 16, are with the table's Bloom filter. Without it, a list at the current revision missed the CPU's cache in the hash table for each key.

| CPU µs for a write; ns for an object at the oldest revision | Present | Intervals | Chained |
|---|---|---|---|
| 500,000 heartbeat keys with 90% of the writes, 90 s of history, tables of 32 MiB | 13.7, 13.2, 12.6; 235 to 336 | 9.1; 904 | 12.3, 11.6; 255 to 364 |
| The same with tables of 61 MiB | | 7.3; 538 | 7.7; 260 |
| 80% uniform updates of objects | 28.4; 1,043 | 21.3; 1,294 | 21.9; 485 |
| 128 MiB, 500,000 objects | 20.4; 207 | 14.7; 1,849 | 17.5; 493 |
| A load in random order, `production` | 10.9 | 14.1 | 12.0 |

With 6,000 versions of 500 keys, a key cost 24,059 ns in Present, 95 in Intervals and 263 in Chained, against 100 to 154 without history.
Among 500,000 deleted keys it cost 289,012, 144,617 and 174. The last was luck: Pebble had compacted the tombstones by itself. Every layout needs that compaction.

**Chained won, with N = 8 and tables of 3% of the budget.**

- Sorted removes no cliff, and Through writes more slowly than Present.
- Intervals has the cheapest writes, and by more than the tables show: a third of its time was the prototype's Go maps, so a real one would take about 4.5 µs with 500,000 heartbeat keys.
  But a storm lists at old revisions, where it is two to nine times as slow as Present. Its cost there follows the number of checkpoints, which grows with a small budget or a long history.
  A little of that is the prototype's, which walks each page twice. It also needs the masks in the Writer's cache and after a restart, and the same checkpoint boundaries in a replay.
- In Chained, a cold key's predecessor is in its current row, so an old read of objects seeks nothing. Its rows do not depend on when checkpoints ran.
  The price is one read for each key and checkpoint, 3 µs of the 11.6 above. So the table's size matters most.

A level 0 threshold of 4 instead of 14 left the write at 7.8 µs, made old heartbeats twice as fast to list, and shrank the index from 1,009 to 619 MB. It wrote 461 bytes instead of 314, so it is not used.
Tables of their own for each kind of row gained nothing (8.3 µs against 7.5).

## The design

`docs/internals/formats/store.md` has the rows. Three choices kept the change small.

**The event rows are the write-ahead log.** I first planned checkpoints that are atomic with the applied index, with nothing written through in between. That would have changed flushes, the copier, snapshots and lease rows.
Instead all those stay as they were, and a start refills the tables from the event rows: 0.7 CPU s for 581,000 events. Rows are versioned, so they may be ahead of a reader, and a checkpoint needs neither atomicity nor reference counts.

**A deleted key's row is separate from its next creation.** So a pending deletion only moves a row, whenever it is expanded.

**Pebble's block properties filter the deleted rows by revision.** They see only row keys, so they cannot filter current rows by `mod_revision`. Summary rows do that, and count.
Over 500,000 keys, an exact count takes 0.6 to 0.8 ms at any age up to five minutes, and a filter for 20 recent changes 0.7 ms. A walk takes about 130 ms.
The first filter, for 150 changes, took 52 ms, which I put down to its pass over the whole recent table. That now has bounds for every 256 changes.

| What must survive | How |
|---|---|
| Pending deletions | Reads filter them as before. `ApplyLateDeletions` first checkpoints everything before the deletion. A key that is created again earlier gets its deleted row from that checkpoint |
| Shared values, the state hash, `HashKV` | They depend only on events and versions, which are unchanged |
| Reads inside a Txn, and those that outlast a compaction | Rows have whole sequences. A rewrite drops only what the durable floor has superseded |
| A write that is larger than a table | Its checkpoint may precede its Commit. Recovery rolls the keys of the undone events back |
| A crash in a checkpoint | The next one skips each change at or before a key's newest row |
| Merge liveness | A value is live if it is the key's version at the durable floor, or later |
| Stale and damaged blocks, snapshots, backups | The rows are in the same Pebble tables |
| Format 5 | One key divides converted keys from the others. Reads and writes are routed by it, and it advances in steps under the Writer's lock |

`BenchmarkConversion -scale 1` converts 2 million objects and 2 million heartbeat versions beside writes in 11 and 17 s. The slowest write took 23 and 36 ms.

## Results

`BenchmarkListBesideHistory`, as in the first table:

| | Alone | Beside the history | After its compaction |
|---|--:|--:|--:|
| 6,000 versions of each: ascending; descending | 84; 131 | 109; 127 | 116; 131 |
| Among 500,000 deleted keys | 114; 129 | 124; 142 | 103; 147 |
| The same on one overloaded core, where the tombstones' compaction probably had not ended after 7 s | 127; 148 | **208,724; 116,209** | 128; 123 |
| A lease's keys | 56 | 127 | 52 |

Through clientv3, on two cores, such lists keep 0.47 to 1.03 of their rate. Other Puts keep 0.45 of theirs beside a client that compares a million keys, and kept 0.01.

Commit 66169d23 against its parent, alternately, with `levee-bench writes --members 1 --write-rate 20000 --zipf-exponent 0 --warm-up 25s --duration 30s --kill`. That is before the faster sort below.
The store's time is that of the profile's stacks in `mvcc` and Pebble, without the log and `EncodeValue`.

| | Before | After |
|---|---|---|
| The store, CPU µs for a write | 16.5, 16.2, 19.4 | 12.3, 11.3, 13.5 |
| The whole member | 71, 72, 81 | 76, 71, 81 |
| Bytes for a write: index | 355, 336, 369 | 205, 216, 312 |
| Values | 705, 786, 795 | **968, 1,014, 819** |
| All | 1,692, 1,752, 2,018 | **2,118, 2,076, 2,122** |
| Write p99, ms | 2,605, 3,605, 27 | 132, 54, 21 |
| Restart after SIGKILL, s | 2.0, 1.2, 1.2 | **3.3, 2.7, 1.4** |

The member as a whole did not get cheaper, and it wrote more values. I have explained neither. Merges may simply get further, because their liveness checks take half the time.
At 50,000 writes/s, three runs gave 17.2, 15.8 and 14.2 µs for the store, of which checkpoints took 5.3 to 6.4. The target is 10. Their restarts took **7.1**, 2.1 and 2.3 s, the first on an overloaded machine.

## What failed, and wrong guesses

- I expected the read before each write to cost 1 µs. It visits every level 0 sublevel, and each has a copy of the hot keys.
- The sort of a checkpoint took 1,066 to 1,164 ns for a key, because each round over the shared prefix missed the cache twice. In the order of memory, and skipping shared prefixes, it takes 249 to 280 (three alternating runs).
- A compaction of dense tombstones was followed by a pause of 10 s, so one for a small range kept the next cliff for that long. Walks now add up their wasted steps, and the next compaction needs as much waste as the last one took time.
- Right after 450,000 deletions, lists took 3 s, because the deletions were still in the table. A range compare walked a freshly loaded prefix for the same reason.
  A table now ends after 32,768 deletions, and reads of its created and deleted keys bring its checkpoint forward. The list rose from 1.6 to 1,420 calls/s.
- The first conversion held a key's whole history in memory. It now streams the rows, newest first.
- `CheckpointThrough` of everything never returned under writes, and the expansion of a deletion could hold up apply for a whole checkpoint. Both were found by reading, and have no test.
- My six storms for comparing the two indexes all exceeded the time limit that I had set, on either index, and left no result.

## The comparison with release 0.5.0

`TestRandomHistoriesEqualRelease` compiles in both trees. Of six bugs planted in the old store, its four short histories found five: a descending walk that ignores pending deletions, a lost predecessor within one revision,
an undo that loses a lease row, another threshold of pending deletions, and compaction past its revision. A merge that drops shared values needed histories of 100 entries, of which three in five found it.

The new store equaled that release on 72 further histories of 50 to 80 entries. Of five bugs planted in it, the comparison found two: a revision filter that is off by one, and a conversion that loses a flag.
The crash tests found a missing rollback, which a deterministic replay hides, and `TestSummariesEqualModel` a wrong old count and a repeated checkpoint over a deleted row.

[What remains](key-index-plan.md) is in a file of its own.
