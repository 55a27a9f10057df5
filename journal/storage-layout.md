# Storage layout

## The problem

A member holds 2 million objects (6 GB) and 5 minutes of history in about 500 MiB of memory. It applies
15,000 writes/s in a fraction of a core, and lists 1.5 GB prefixes at an old revision meanwhile. Writes
arrive in random key order, and lists need key order. 80% of the writes are heartbeats that are obsolete
within a second.

## Five layouts, before any product code

The code and raw output are in commit 984d3ef (`experiments/storage`, `experiments/probes`). All ran on
Pebble in a 2 GiB cgroup, with 2 million keys, 15,000 Zipf writes/s of 3 KB and 20 s of history. There was
one run each on a shared machine, so differences below 2 times in CPU or rate mean nothing.

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Values | in the version rows | Pebble blob files | only in the log | latest inline, older in an undo log | in the log, then copied to a second Pebble |
| CPU cores | 3.1 | 2.0 | 1.2, without GC | 2.6 | 1.8 to 2.8 |
| Write amplification | 5.2 | 2.6 | 0.8, without GC | 5.4 | 2.4 to 2.7 |
| Serial writes/s, metadata only | 4.2k | 5.7k | 42k | not run | 49k to 78k |
| Count of 500,000 keys, s | 3.2 | 0.08 | 0.24 | 4.3 | 0.12 to 0.19 |
| Scan CPU s/GB | 1.4 | 2.6 | 14 | 1.8 | 2.2 to 3.0 |
| Apply p99 during scans, ms | 54 | 63 | 47 | 94 | 4 to 35 |

E won: compares and counts read only a small index, and scans are sequential. The failures and wrong
guesses of those experiments:

- An apply loop that reads cold values reaches only 4,000 to 13,000 writes/s, and no layout sustained 60,000
  while fetching every previous value. So metadata is apart from values, and `prev_kv` is read after apply.
- D was meant to cut write amplification, and did not: the cold keys still rewrite the lower levels.
- C needs a cleaner, which ran at 53 MB/s and 19 CPU s/GB because 86% of the oldest segments was live.
- Blob files with `O_DIRECT` fell 6.2 GB behind in compaction.
- Buffered value reads hit the cgroup limit 4 million times, and direct reads never. Apply p99 was 10.6 and 4.8 ms.
- glibc kept 1.5 GiB for 652 MiB of Pebble allocations. Tombstone density compactions rewrote the index for nothing.
- With a bytewise comparer, `NextPrefix` silently returned older versions of the same key.
- Without a WAL, neither `Checkpoint` nor `Close` flushes.
- With 5 minutes of history the index needs 609 MiB of cache, but 304 MiB gives 0.02 misses per lookup.

## The product: E, without the second Pebble

The prototype spent 120 to 190 µs per write, and the goal was 25. The figures below are from

```
go test ./internal/storage/mvcc -run '^$' -bench ControlPlane -benchtime 1x -scale 1
```

on an 8-core AMD EPYC virtual machine, outside a cgroup, one run each unless a range is given. Other runs often shared it. The benchmark runs five times faster
than real time, with the copy delay divided by five. Its CPU time excludes the log append.

### The value store is a list of sorted runs

I expected Pebble to be too slow for the load and for scans, wrote the runs first, and measured Pebble
afterwards. The comparison was a throwaway driver around the direct file system of commit 984d3ef, with the
same keys, values, 123 MiB of memory and 1 MiB list steps. It did no index work, which the right column includes.

| 2 million values, 2.7 GB, random order | Pebble (values only) | Runs (whole store) |
|---|---|---|
| Load, CPU s | 76.5 | 42 to 51 |
| Load, GB written to the value store | 18.0 | 5.3 to 6.7, and merges continue afterwards |
| Scan, CPU s per GB of decoded values | 5.0 | 1.14 to 1.40 |
| Scan, MB/s on one goroutine | 144 | 543 to 716 |

Pebble's scan is probably not at its best there: each step's new iterator starts with 8 KiB direct reads. The
prototype, with one long iterator, needed 2.2 to 3.0 CPU s/GB. Decompression alone is 0.58.

A general LSM tree does not know three things that hold here. A version is immutable, its revision tells
when it was written, and the index already knows its size and whether it is live. So each run holds one
interval of revisions, and a lookup touches exactly one run. A batch of keys becomes one coalesced read per
run. Merges drop dead values by asking the index, so there are no tombstones. The price is about 1,300
lines, and that a merge needs free space for its whole output.

Garbage is estimated by sampling 128 blocks of a run. Exact counters would have had to be atomic with
two databases, and to remember which versions were never copied.

Reads of 64 KiB and more are direct. Smaller ones use the page cache, so a frequently read key costs no I/O.
My first version turned read-ahead off for them, and a scan waited for the disk once per block of each
small run: 76 MB/s on a busy disk, against 688 with all reads buffered and the kernel's read-ahead. That
window was 8 MiB for each scan and run, too much for the budget, so scans now prefetch 256 KiB themselves.

### The copier needs no delay line

The prototype copied a version once it had survived for 10 s, which needs a view of the following 10 s.
The copier now takes everything since its last pass as one window, and copies what is live at the window's end.
A hot key costs one value per window. The skipped versions of a window give one hold on the log: a segment
and the last revision that superseded any of them.

The window is read from the log sequentially and sorted in memory. Sorting only addresses would give
larger runs, but makes the copier depend on the log being in the page cache. I did not try it.

### Index

- Events are packed into rows of 3 KiB, so Pebble handles one row per write instead of two. Replay costs 85 to
  300 ns per event. I did not measure unpacked rows.
- The Writer caches the latest version of recent keys, so heartbeats need no lookup. Prefetch starts goroutines
  only when lookups are slow enough to pay for the wakeups.
- The comparer splits a row key by its last byte, so keys with `0x00` need no escaping.

### From 41 µs per write to the goal

The first full run took 40.7 µs per write. It ran on a machine with a load average of 50 to 78, and the later ones
did not, so the total overstates the gain. Shares of the profile and bytes written compare better.

| Change | Before | After |
|---|---|---|
| Merges skip the index for versions above the reclamation floor. Young runs are sparse in the index, so checking them read all of it | 10.5% of CPU | 4.9% |
| Physical compaction sorts 16,000 deletions before it inserts them | 9.6% of CPU, while falling behind | 6.5% |
| Level 0 compaction threshold from 6 to 12 (at scale 0.15) | key rows rewritten 8.4 times | 4.4 times |
| All three, with threshold 14, on the idle machine | 40.7 µs | 27.6 µs |
| Blocks of 8 KiB (Pebble wakes a goroutine for each block that it writes), and a base level of 2 memtables instead of 4 | 27.6 µs | 21.2 µs |
| Instead of that, threshold 20. Rejected: the index grew to 796 MB instead of 555, and walks cost 0.157 s/GB instead of 0.129 | 27.6 µs | 21.0 µs |
| Merges of at least 10 runs during a bulk load, instead of 4 | 9.6 GB written by the end of the load | 5.3 to 6.7 GB |

The phase before the measured one also fell by 10% in both of the runs that gave 21 µs, so part of that step is probably noise.

What did not work:

- **Splitting index files at the reclamation floor.** I guessed that deletions of old event rows shared files with
  new rows and caused all of them to be rewritten. Event rows were written twice with or without it (113 and 123 MB
  for 57 MB flushed). The key rows were the cost.
- **One large base level** (20 memtables): key rows were rewritten 6.6 times instead of 4.4.
- **A fixed quarter of a core for physical compaction.** It fell behind at 75,000 writes/s. It now stops idling
  when the next compaction arrives before it is done.

### Result

| | Goal | Measured |
|---|---|---|
| CPU per write, with compaction | 25 µs | 19.6, 20.0, 20.5 and 21.8 µs |
| Load of 2 million objects, one store | 50,000/s | 72,000 to 85,000/s |
| Index walk at an old revision | 0.1 CPU s/GB | 0.10 to 0.14; up to 0.18 cold |
| List: walk and values | about 1 CPU s/GB for the values | 1.14 to 1.40 in total |
| Open after a clean close | 2 s | 9 to 12 ms |
| Delete of 2 million keys in one revision | bounded memory | 1.7 and 2.4 s; peak resident size rose by 12 MiB |
| Memory, of 492 MiB | | Pebble's cache and memtables at most 295 MiB, live Go heap at most 89 MiB |

Smaller budgets cost CPU, because smaller memtables and windows are rewritten more often:

| Budget | Objects | CPU per write | Memory |
|---|---|---|---|
| 512 MiB | 1 million | 32 µs | |
| 128 MiB | 200,000 | 48 µs | of 30.7 MiB: Pebble 18.4 MiB, live Go heap 10.7 MiB |
| 128 MiB | 500,000 | 79 µs | |

What remains per write is mostly Pebble: its compactions, and cache misses in the memtable's skip list. The next step
would be to pack the versions of a hot key into one row, which removes most key rows and their deletions. The load has not
been measured with this benchmark for five members on one disk.

## What the tests and other components found

- Six deliberate faults checked the tests: no holds, no wait for the copier (twice), an unflushed applied index,
  no undo, and a merge that trusts unflushed deletions. The random crashes missed the last one, because replaying the log
  compacts the lost versions again before anything reads them. A test now reads before the replay.
- Keeping the previous values of the compaction revision's events broke etcd's recovery from a full quota: delete,
  compact at that revision, defragment. `Defragment` now removes them, and a `prev_kv` watch from there ends as compacted.
- A merge could fill the disk under the log. Runs now stop 128 MiB short.
- Pebble does not sync its directory between a new manifest and the marker that names it, and does not mark most
  damaged files as corruption. Either left a member unable to start.
- **Back-pressure blocked all writes for ever** under a light load with frequent compactions. It counted level 0 sublevels,
  which I took for the number that Pebble compacts by. Pebble counts the files that overlap at one key. Each file of event
  rows overlapped only its neighbors: 47 sublevels, a depth of 6, and no compaction due. Back-pressure now uses Pebble's
  fill factor, and an idle chain of 24 sublevels is compacted. The split at the floor, which I had just removed
  for gaining nothing, would probably have hidden this.
- A consistency check at start assumed that every revision has an event, and called a restored store with a bumped revision corrupt.
- I planned to block apply for a checkpoint. That is unnecessary: a checkpoint is a crash image, and opening it undoes
  the unfinished write.
- **Very large keys took a member over its budget for good.** Pebble keeps the first and the last key of every table in memory,
  and no cache limit covers them. With a budget of 128 MiB, 150 random keys of 1.4 MB left 436 MiB of live heap, and 405 MiB
  after a restart, so every member would be OOM-killed at every start. 200 MB of 32 KiB keys left 21 MiB, against 6 MiB for an
  empty member. The test of very large keys checked only their contents. Larger tables would not help, because a flush ends a
  table, and hashing long keys would lose their order. A Put is now refused above `--max-key-bytes`. At its default of 8 KiB,
  two keys are 0.2% of a table of 8 MiB.
- **A deleted prefix stayed slow after its compaction.** Turning off Pebble's tombstone density compactions left the deletions of
  reclaimed rows in place until many further writes. After 512,000 keys were deleted and compacted, each list of the empty prefix took
  130 to 280 ms inside one iterator call, and 500 such clients on 4 CPUs delayed a Put by 4.4 s. Compacting after every reclamation would
  bring back the rewrites that the setting saved. Instead, a walk that makes 65,536 internal steps over reclaimed rows requests a
  compaction of the rows that it passed, at most once per copy delay. The first list took 231 ms, those from 2 s later on 1 ms, and the
  slowest Put 23 ms (one run each).
