# The copier waits for heartbeats to be superseded

## The problem

The copier skipped only versions that were superseded within their window of about 6 s. With 500,000 heartbeat keys at 50,000 writes/s, a heartbeat lives for 11 s.
So nearly all were copied, merged and collected: 11 to 15 of the store's 27 to 33 µs per write, and over half of the disk writes. Most of that was the merges' lookups of dead versions.

## Method

```
levee-bench writes --members 1 --write-rate 50000 --calls 128 --zipf-exponent 0 --warm-up 40s --kill --profile-directory DIRECTORY
```

The member has 2 GiB and four cores of a 32-core AMD EPYC VM. The store's time is the sum of the profile's samples in apply, the index and the store's background loops, per acknowledged write.
Each variant is release 0.5.0 with only the named changes. Six comparisons ran side by side on separate cores and one disk, each with three alternating pairs.
The host was short of CPU time during the first three of the six runs, and most members could not sustain the offered rate, so compare the stages and the bytes, not the latencies.

## Options

| Option | Verdict |
|---|---|
| Skip the versions that will probably be superseded, and copy the others later | A run holds one interval of sequences, so a late copy needs a new format |
| A constant lag of 15 s, and a bitmap by revision that the Writer fills | The prototype. It misses transactions with several writes, is lost in a restart, and delays loads without overwrites |
| **The copier reads ahead in the event rows, and keeps one bit for each event** | Built. It needs nothing from the Writer, and replaces the window's 16 bytes per version |

The lag is the one that maximizes the superseded bytes, less 1/60 of all bytes for each second. [The manual](../docs/internals/writes.md#the-copier) lists what shortens it.

A hold on the log now ends at a revision after its window. Release 0.5.0 replaces the last hold by a later one of the same segment, whose revision can be lower. It would lose values after receiving such a snapshot, so the lag starts with format version 6.

## Results

| 2 GiB | With [the table](latest-table.md) | Also the lag |
|---|---|---|
| Copier and merges, µs per write | 14.6, 10.9, 12.0 | 4.6, 1.9, 2.0 |
| The whole store | 32.9, 26.9, 28.5 | 23.7, 17.3, 16.4 |
| Value store, bytes per write | 1,195, 950, 1,226 | 252, 238, 185 |
| Disk bytes per byte of log | 4.53, 3.95, 4.70 | 2.50, 2.27, 2.29 |
| Writes/s | 33,300, 41,400, 41,300 | 38,000, 49,400, 50,200 |
| Restart after SIGKILL, s | 2.1, 1.0, 1.5 | 1.9, 2.5, 1.5 |

| 128 MiB: 8,000 writes/s, 50,000 heartbeat keys, 20,000 skewed objects | 0.5.0 | The table and the lag |
|---|---|---|
| The whole store, µs per write | 44.4, 43.3, 42.2 | 25.4, 23.3, 21.7 |
| Disk bytes per byte of log | 6.24, 6.25, 6.55 | 2.91, 2.97, 2.83 |
| Write p99, ms | 528, 1,303, 130 | 108, 48, 33 |

| 2 GiB | 0.5.0 | Commit b82da070, with the new key index |
|---|---|---|
| The whole store, µs per write; the target is 10 | 36.2, 29.9, 29.1 | 17.2, 15.8, 14.2 |
| Disk bytes per byte of log; the target is 2.5 | 4.54, 4.01, 4.67 | 2.04, 2.21, 2.23 |
| Restart after SIGKILL, s; the limit is 5 | 1.5, 1.4, 3.3 | **7.1**, 2.1, 2.3 |

The last run of that commit spent 5.3 µs in the key index's background loop, 3.7 in Pebble's flushes and compactions, 2.1 in apply, 0.9 in the table, 0.9 in the copier, 0.5 in other walks of events, 0.4 in merges and 0.3 in physical compaction.

## The cost

The log is held for longer by the lag. A list reads waiting values from the log, one read each, so lists end the lag at once, while the log is still in the page cache. The copier then catches up during the storm's first seconds.

| One member, storm time in s | Without the lag | With it |
|---|---|---|
| Full data and writes, 32 controllers over 10 s | 46.3, 34.4, 37.1 | 48.7, 38.5, 30.2 |
| 24 controllers, a disk of 125 MiB/s and 3,000 operations/s | 46.5, 44.6, 53.3 | 50.7, 52.7, 40.6 (**invalid**) |
| A quarter of the data in 512 MiB, 16 controllers, that disk, a busy machine | 5.9, 6.6, 7.5, 11.9 | 6.4, 7.7, 9.3, 8.3 |

The ranges overlap, but the lag lost seven of ten pairs, so a cost of up to about a tenth on such short storms is not excluded. Peak disk use was 3.9 to 4.4 GB in the first two rows, with or without it.
In the invalid run 3.6% of the writes failed, with a p99 of 10 s. It kept no log, and I do not know whether the lag caused that.

## Next

1. Repeat the slow-disk storm alone on a machine, with the members' logs. If the catch-up costs time, let it yield to lists: `getMaintenanceBacklog` counts the values that the lag has released.
2. Decoding events costs about 0.15 µs in each of six walks. The data size could be summed by the Writer.
3. The runs on a nearly full disk [still grow](bugs/runs-grow-on-a-nearly-full-disk.md). The lag is off there, and the merge policy is unchanged.
