# Catch-up at full scale

## The problem

A follower that was paused for 10 minutes at 15,000 writes/s must return within 180 s, with write p99 under 250 ms. It must apply
9 million writes and the live load, so at least 65,000 writes/s. With three members and the clients on one 8-core VM, it had not
caught up after 150 s, and write p99 was 283 ms ([retention.md](retention.md)).

## The profile

`levee-bench catch-up --members 3 --duration 80s --warm-up 10s --retention 45s` on an 8-core VM, and 12 s of the follower's CPU
profile. The follower's log had the leader's entries long before it had applied them, so neither the transfer nor its pacing was the limit.

| | Before | With the larger cache |
|---|---|---|
| Catch-up time | 69.4 s | 47.0 s |
| Writes applied per second, overall | 32,000 | 40,000 |
| Write p99 meanwhile | 268 ms | 248 ms |
| CPU time in the profile | 18.6 s | 18.9 s |
| Index lookups | 5.2 s | 1.7 s |
| Value store merge | 3.5 s | 4.0 s |
| Index flushes and compactions | 2.1 s | 2.4 s |
| Memtable insertions | 1.6 s | 2.2 s |

The columns are one run each, on two VMs of one type, and other changes landed between them. Trust the share of the lookups more
than the catch-up time.

## The change: the Writer's cache

The Writer cached the latest version of recent keys so that heartbeats would need no lookup. But the cache had 4% of the index's
memory in two generations, of about 35,000 keys each, and the traffic has 100,000 heartbeat keys. Most of them missed.

| Option | Keys at 2 GiB | |
|---|---|---|
| Two generations, 4% | about 35,000 in each | The start. A key that is in use is charged to both. |
| Two generations, 12% | about 105,000 in each | Not built: more memory for fewer keys than the next. |
| One CLOCK list, 9% | about 140,000 | Chosen. Pebble's share fell from 80 to 74%. |

The cost is 22 MiB less for Pebble's block cache; I did not measure its effect on lists. A hot set far above 140,000 keys pays for
the lookups again; [growth.md](growth.md) has the packed level that followed.

## Five members on 32 cores

[measurements.md](../docs/internals/measurements.md#catch-up-time-of-a-member) has the results. Both pauses, the joins and the slow disk met their targets in their
first run alone on the machine. The peers' peak memory was 913 to 931 MiB in the first half of the pause, 974 to 986 in the second,
and 934 to 985 in the catch-up. The samples in between stayed mostly between 850 and 930 MiB, with a slight rise once physical compaction ran at
its full rate. With the small retention limit the peaks were about the same, so the retained log is not the cause.

One run each, at commits 341fb34 and 14d5ddb:

| Arguments | Snapshots | Caught up after | Write p99 meanwhile | Peak memory of any member |
|---|---|---|---|---|
| None: a pause of 10 minutes, 9.0 million writes | 0 | 130 s | 37 ms | 1,132 MiB |
| `--server-flag=--log-retention-limit=256MiB` | 1 | 23 s | 31 ms | 980 MiB |
| `--scenario join` | 1 | 12 s | 44 ms | 885 MiB |
| `--scenario join --interrupt kill-sender` ¹ | 1 | 16 s | 79 ms | 864 MiB |
| `--scenario join --interrupt kill-receiver` | 1 | 16 s | 50 ms | 854 MiB |
| `--scenario join --interrupt move-leader` | 1 | 15 s | 48 ms | 877 MiB |
| `--scenario slow-disk --duration 30s` ² | 0 | 4 s | 9 ms | 943 MiB |

1. 271 writes to the killed leader failed. No write failed in the other runs.
2. While the follower was limited to 1.1 MB/s, the cluster acknowledged 15,020 writes/s with a p99 of at most 29 ms.

Replay runs at about 84,000 writes/s, and needs about 3 cores on the follower. It is less than half as fast without free cores.

## Wrong guesses and failures

- **The miss was mostly the machine.** The 8-core VM had no idle core: the follower got 1.4, and write p99 was 150 to 270 ms even before
  the catch-up. With 32 cores the follower took 2.9, and p99 was 37 ms. I suspected the index flushes, the pacer and fsync latency, and
  changed none of them.
- **The cache's gain is not shown on 32 cores.** Before it, a pause of 90 s replayed 88,000 writes/s; with it, the pause of 10 minutes
  replayed 84,000. The runs differ in history and are not comparable. Parallel prefetch probably hides the lookups when cores are free.
- **Two benchmarks on one machine.** Ten members had enough cores, but loading took twice as long, write p99 was 640 ms and watch lag 9 s.
  They shared one disk. Both runs were invalid.

## What is left

- **Watch lag just after the bulk load varies widely:** p99 in the warm-up was 35 to 210 ms in six runs, and 3.0 s in the seventh, which made
  that run invalid before its member joined. The 8-core runs showed up to 2.7 s. The members then merge the loaded runs of the value store
  on one shared disk, and `prev_kv` watchers read from it. That is the likely cause, but I did not profile it.
- Replay is one goroutine. Net of the live load it gains 69,000 writes/s, so a pause over about 14 minutes takes more than 3 minutes, where
  a snapshot takes 23 s. The retention rule weighs bytes, not time.
- With three members on 8 cores, the joins took 29 to 50 s. When the sender was killed, 5,285 writes were refused with `too many requests`.
  One later run at `--scale 0.15` refused none. The full scale was not repeated, so the cause is unknown.
