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
