# What the fixes of 0.3.0 cost in the storm

`levee-bench storm` with its defaults on an idle machine with 32 cores, in three alternating pairs of 4b7c485 (0.2.0) and 9e11a37. Every run was valid, with no failed write.
The storm's time is its offered writes divided by 15,000 a second, because only the end of each report was kept.

| | 4b7c485 | 9e11a37 |
|---|---|---|
| Storm, s | 66.9, 60.0, 60.0 | 60.0, 62.9, 61.0 |
| Write p99, ms | 131, 120, 107 | 120, 134, 121 |
| Write p50, ms | 31.0, 28.8, 29.7 | 32.5, 33.5, 31.5 |
| Watch lag p99, ms | 145, 133, 123 | 130, 163, 128 |
| Peak memory, % of 2 GiB | 76, 76, 76 | 75, 74, 74 |

Only the median write, which is about 3 ms slower, and the peak memory differ by more than the spread of the runs.

## Later fixes

The same method, with 4b7c485 and 18253b0, and the times from the reports. Every run was valid.

| | 4b7c485 | 18253b0 |
|---|---|---|
| Storm, s | 65.3, 66.9, 58.3 | 65.9, 61.0, 60.0 |
| Write p99, ms | 125, 125, 109 | 140, 131, 116 |
| Write p50, ms | 35.3, 35.3, 29.2 | 33.5, 32.4, 31.1 |
| Watch lag p99, ms | 150, 140, 131 | 151, 138, 130 |
| Peak memory, % of 2 GiB | 76, 77, 77 | 74, 74, 74 |
| Loading 2 million objects, s | 47.8, 47.0, 44.5 | 49.9, 49.3, 51.6 |

In every pair, the write p99 is 6 to 15 ms higher and the load takes 2 to 7 s longer. Neither was profiled.

## All fixes

The same method, with 4b7c485 and 8391c95. Every run was valid, with no failed write. The host stole 0 to 0.8 cores from the former's storms, and 0.3 to 1.2 from the latter's.

| | 4b7c485 | 8391c95 |
|---|---|---|
| Storm, s | 68.4, 59.3, 61.1 | 69.2, 66.0, 68.3 |
| Write p99, ms | 156, 111, 120 | 141, 131, 129 |
| Write p50, ms | 35.6, 30.6, 31.6 | 34.6, 33.3, 34.3 |
| Watch lag p99, ms | 175, 121, 134 | 160, 140, 144 |
| Peak memory, % of 2 GiB | 76, 77, 76 | 74, 74, 74 |
| Loading 2 million objects, s | 57.6, 52.3, 52.3 | 63.6, 63.6, 64.7 |

In every pair, the storm takes 1 to 7 s longer, and the load 6 to 12 s. Neither was profiled.

## With the leader killed

`levee-bench storm --fault kill-leader`, in three alternating pairs. Every run was valid. The host was contended in the first pair, with 6.4 and 1.7 stolen cores.

| | 4b7c485 | 2cae6ac |
|---|---|---|
| Whole run, s | 217, 140, 150 | 173, 158, 150 |
| Longest write gap, s | 0.21, 0.31, 0.27 | 0.18, 0.26, 0.25 |
| Watch lag p99, ms | 250, 150, 196 | 213, 184, 182 |
| Peak memory, % of 2 GiB | 76, 77, 76 | 73, 74, 74 |

`production-leader-kill` has no result: three runs of d5fe126 and two of 4b7c485 ended because the machine's disk was almost full, and one of 4b7c485 had not ended after 560 s.

## With mutual TLS

`levee-bench storm --tls`, in three alternating pairs. Every run was valid, with no failed write.

| | 4b7c485 | 5cee23a |
|---|---|---|
| Storm, s | 86.8, 79.3, 82.7 | 83.1, 81.7, 85.8 |
| Write p99, ms | 144, 145, 141 | 140, 151, 152 |
| Watch lag p99, ms | 159, 153, 157 | 161, 167, 169 |
| Peak memory, % of 2 GiB | 76, 76, 76 | 74, 74, 74 |
| Loading 2 million objects, s | 50.2, 49.7, 48.0 | 49.1, 51.3, 54.6 |
