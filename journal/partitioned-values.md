# Partitioning the value store

## The problem

At 15,000 uniform writes/s a member wrote 61 MB/s and peaked at 19 GB, for 3.4 GB of live data. The goal was 32 MB/s and 9.5 GB. On a full disk,
deleting a quarter of the keys freed nothing, because a run was one file and rewriting it needed room for a second copy.

## Where the bytes go

```
go test ./internal/storage/mvcc -run '^$' -bench DiskTraffic -benchtime 1x
```

This counts the bytes of one store at the file system interface, so it omits the file system's journal and includes reads that the page cache serves. Sizes and durations
are 1/20 of full size, and the results are scaled back. The history is 5 to 10 minutes. Three runs each on an 8-core VM, before and after side by side:

| | Uniform, before | After | Skewed, before | After |
|---|---|---|---|---|
| Log, written MB/s | 13.9 to 14.1 | 7.5 to 7.6 | 13.9 to 14.1 | 7.4 to 7.6 |
| Index, written MB/s | 5.4 to 5.5 | 5.7 to 5.8 | 5.2 to 5.3 | 5.2 to 5.3 |
| Values, written MB/s | 31.9 to 39.5 | 22.1 to 26.4 | 21.2 to 24.4 | 13.5 to 14.5 |
| **All, written MB/s** | **51.2 to 59.1** | **35.3 to 39.7** | **40.5 to 43.7** | **26.3 to 27.3** |
| Values, read MB/s (the copier reads 6.5 more, the index 8 to 12) | 38 to 49 | 30 to 36 | 25 to 29 | 20 to 21 |
| Values, peak GB (the log has 4.2, the index 0.9) | 11.4 to 12.9 | 6.7 to 7.6 | 9.5 to 10.9 | 6.1 |
| **All, peak GB** | **15.8 to 16.7** | **11.5 to 12.4** | **13.1 to 14.9** | **11.0 to 11.3** |
| Mean run count | 8.6 to 8.9 | 11.8 to 12.1 | 5.0 to 5.9 | 10.1 to 11.1 |

**Uniform writes miss both goals.** By calculation, this layout's floor is about 36 MB/s: the log 7.5, the index 5.7, the copier 6.3, one merge of its windows 6.3, and
one rewrite of the 3 GB of old live values per compaction 10. The uncompacted versions alone peak at 7.0 GB. Most of the last ten minutes are stored twice, because
lists need key order and watch catch-up needs the log's order. 9.5 GB means giving up one of the two orders.

## The layout

| Option | Verdict |
|---|---|
| Partitions that each have their own runs | By calculation: every copy window becomes 50 small files and 50 syncs |
| A partitioned base, and shared young runs | By calculation: the young runs must stay small, so a large store is rewritten a quadratic amount during a load |
| **The same runs, each cut into files of 32 MiB** | Built. A lookup still touches one file, and the run count stays logarithmic |
| Pebble with value separation | Measured below |

A merge commits each output file with a resume key, and deletes the input files that it has passed. So it holds at most one extra file per input, continues after a restart, and
can pause for a merge of newer runs, which replaced the nested merges. A file with much garbage is rewritten alone. A run of release 0.1.0 is simply a run with one file, so there
is no conversion to crash in. Its first split needs its size in free space, as any merge did before; punching holes would avoid that, but snapshots link the same files.

## The policy

Partitioning alone saves space, not writes. One run each, in MB/s written to the value store, uniform and skewed:

| Policy | Written |
|---|---|
| Before: 4 runs, and a run joins newer ones of its own size | 35.8, 23.3 |
| 8 runs, newer ones twice its size; garbage merges adjacent runs | 30.1, 17.1 |
| 6 times its size, but twice if that merges 3/4 of the store | 29.5, 17.1 |
| 8 times, twice only in a bulk load; garbage merges first; the copier leaves a small remainder for its next pass | 23.0, 13.3 |
| That, with 10 runs | 21.8, 14.0 |
| That, with garbage thresholds a fifth higher | 23.1, 12.6, and 1.2 GB more at the uniform peak |

I expected the second row to reach the floor, and tuned constants twice before I printed the merges. Ten seconds of values were slightly more than one window, so every other run was tiny and
"8 runs" meant 4. The rule for 3/4 of the store rewrote 5.8 GB with no garbage in it, just before a compaction.

More runs cost the lists. Three members of 400 MiB on disks of 3,000 operations/s, with uniform writes and 70 s of history, listed in 28.5 and 34.1 s before, and
in 40.4 and 40.2 s after: each piece of a scan was smaller, and took a disk operation. With read-ahead for pieces below 128 KiB, they listed in 27.2 and 32.3 s. These are the lists
alone, not whole storms. `plain` at scale 0.4, straight after the load, took 15.3, 15.0 and 12.1 s before, and 17.6, 13.5 and 13.3 s after, alternating. In the 8 s after that load, the three members wrote
149 to 359 MB/s before, and 50 to 98 after. At 512 MiB, `large-writes` rose from 202 to 254 writes/s, and `write-flood` fell from 38,600 to 33,900 (one run each).

A nearly full disk exposed a permanent stall: no merge fitted, the run count reached 48, and back-pressure refused every Put before `NOSPACE` could be raised. Runs now count only while a merge can reduce them.

## Log files are recycled

Half of the log's writes were the zeros that make its syncs fast ([raft-log.md](raft-log.md)). A deleted segment's file now becomes a later segment, unless a reader has it open or it
has another link. The salt already makes its old records invalid. Each write is padded to a whole page, or the kernel would first read the old page. This is the log's row in the first table.

A review for lost data found two faults, both in recycling:

- **It overwrote a copy made of hard links.** In 0.1.0 a segment never changed, so `cp -al` of a stopped member copied its log. Recycling knew only the links of its own snapshots. It now
  checks the link count too. The count alone would miss a snapshot's file that is unlinked but still open.
- **The waiting files could block a snapshot.** They can be as large as the log, and were deleted only on a nearly full disk. A member that needs a snapshot appends nothing, so it refused one
  for lack of space until a restart. Receiving a snapshot now deletes them first.

These found nothing:

- [32 power losses](fault-checking.md#power-loss) on five machines.
- `TestFailedMergesUnderRandomConditionsKeepLiveRecords` with `-seed-count 400`.
- Three members of 0.1.0 with 150 MB of live values, under `verify --endpoints` and 397,610 acknowledged writes. Each change of a binary followed a SIGKILL. One member was upgraded and went back three times,
  once with recycled files, and kept manifest version 1 with runs of 130 MB. Release 0.1.0 installed two of its snapshots and restored its backup. After the last upgrade, no file exceeded 34 MB.

## The rival: Pebble with value separation

Commit 1b6efae gives one Pebble database the versions that the copier would copy, and deletes them at each compaction. It was not connected to the store, so there are no storm figures. One run each, uniform:

| Blob reference depth, level 0 threshold | Written MB/s | Read MB/s | Peak GB |
|---|---|---|---|
| 5, 4 | 48.4 | 60 | 8.2 |
| 10, 4 | 34.4 | 71 | 8.1 |
| 40, 4 | 29.0 | 79 | 8.2 |
| 5, 14 | 29.8 | 57 | 7.8 |
| 10, 14 | 26.8 | 74 | 8.6 |
| 40, 14 | 24.8 | 74 | 8.7 |
| Partitioned runs | 22.1 to 26.4 | 30 to 36 | 6.7 to 7.6 |

It matches the runs' writes only when a table may refer to 40 blob files, and then reads twice as much and holds more. It would also need a real migration.

## Single operations

`-bench SmallKeys -benchtime 1x -scale 1` has 6 million small keys. One run each on the same VM:

- Deleting all of them cost 3.5 µs of CPU per key. Half of the Writer's time was removing each key from its cache. It now clears the cache once: 2.0 µs.
- A uniform Get costs about 83 µs, half in index blocks that miss Pebble's cache and half in a cold read of the value. Not improved.
- A walk costs about 0.5 µs per tombstone, nearly all in Pebble's merging iterator. Not improved.
- One `DeleteRange` of 220,000 keys of 4 to 8 KiB holds the Writer for 15 s, because each key is written again as a tombstone and as an event. Repeating it 5 s after their physical compaction
  still took 4.7 s. One run, beside another load. Not improved; see seed 71 in [random-overload.md](random-overload.md).
