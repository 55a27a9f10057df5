# Full-scale storms around the change of transport

Which rows are worst, and why? Five members of 2 GiB and all clients shared a 32-core AMD EPYC virtual machine and one disk. **Every row is one run**, with `--warm-up 10s`
(20 s for `production` and `warm`) and no roofline server. Each group of rows had another machine. Steal changes times by a third, so compare only rows with little of it.

| Commit | Storm | Storm, lists, median, s | Write p50, p99, ms | Lag p99, ms | Server s/GB | Read per sent | Controllers' events, GB | Idle, steal |
|---|---|---|---|---|---|---|---|---|
| d874c8e | `small-pages` | 85.8, 78.6, 85.2 | 22, 72 | 89 | 1.60 | 0.07 | 58 | 4.4, 0.1 |
| | `compressed-pods` | 29.7, 26.1, 29.4 | 31, 94 | 113 | 0.37 | 0.07 | 20 | 5.1, 2.3 |
| | `namespaces` | 50.2, 44.4, 48.5 | 35, 287 | 373 | 4.30 | 0.42 | 7 | 5.1, 1.0 |
| 0ed069c, grpc-go's server | `plain` | 76.2, 68.7, 75.4 | 39, 238 | 281 | 1.26 | 0.07 | 52 | 5.0, 1.4 |
| 4b35786, own server, same machine | `plain` | 57.0, 51.9, 56.5 | 34, 135 | 161 | 1.12 | 0.07 | 39 | 4.4, 0.3 |
| 0ed069c | `production` | 152.5, 144.4, 117.0 | 38, 143 | 193 | 2.53 | 0.38 | 56 | 4.6, 0.1 |
| 4b35786 | `production` | 147.8, 136.5, 114.8 | 36, 135 | 164 | 2.84 | 0.38 | 54 | 5.1, 1.1 |
| f8fb68d | `warm` | 20.7, 20.3, 7.4 | 25, 100 | 117 | | 1.00 | 16 | 6.8, 3.3 |
| | `cloud-disk` | 104.1, 84.0, 85.7 | 35, 440 | 494 | 1.36 | 0.14 | 60 | 7.7, 3.0 |
| | `small-members` | 102.7, 83.8, 99.3 | 31, 121 | 131 | 0.81 | 0.07 | 69 | 9.7, 4.6 |
| | `object-writes`, **invalid** | Over 110, 92.1, none | 74; 4.8% failed | 8,716 | 1.40 | 0.08 | 129 | 5.9, 2.3 |

## Readings

- At least 3.5 cores were idle in every storm, so pacing is part of every time.
- The own transport lowered the members' cores before the storm from 7.8 to 5.9 in `plain`, and from 9.8 to 7.7 in `production`. It hardly changed the time of `production`. There the members
  read 97 GB from disk, and catch-up loaded 87 million events to send 15 million.
- In `cloud-disk` and `small-members`, the watches needed 19 to 20 s after the last list.

## Operations, 4b35786 against 0ed069c

`compare --runs 3 --duration 1s`: ratios of the median rates, with the worst in parentheses, and the members' CPU time for an operation before and after.

| Values | Row | Ratio | CPU, µs |
|---|---|---|---|
| 256 bytes | `get-one-client` | 1.04 (1.01) | 1,660, 1,530 |
| | `get` | 1.24 (1.08) | 129, 96 |
| | `get-serializable` | 1.16 (1.12) | 92, 66 |
| | `put-one-client` | 1.00 (0.89) | 4,510, 4,480 |
| | `put` | 1.07 (0.97) | 185, 147 |
| | `txn` | 1.10 (1.02) | 249, 209 |
| | `watch-fan-out` | 1.13 (0.97) | 24, 18 |
| | `watch-create` | 1.08 (0.96) | 209, 172 |
| | `lease-renew-once` | 1.07 (1.01) | 167, 139 |
| | `lease-renew` | 1.08 (1.05) | 94, 81 |
| 512 KiB | `get-large` | 1.03 (0.95) | 1,570, 1,380 |
| | `put-large` | 1.04 (0.96) | 7,140, 7,130 |
| 3 kB | `list-small` | 1.10 (1.00) | 1,750, 1,530 |
| | `list-stream` | 1.23 (1.07) | 8.4, 7.1 |
| | `list-unary` | 1.16 (1.10) | 6.0, 5.3 |
| | `list-pages` | 1.11 (1.10) | 21, 16 |
| | `put` | 1.08 (0.99) | 238, 204 |
| | `watch-catch-up` | 1.01 (0.90) | 19, 18 |

## Scheduler variants of `plain`

Consecutive storms on one cluster, with the experimental parameters of commit a0b75c8. All were valid.

| Parameters | Storm, s | Write p50, p99, ms | Idle, steal |
|---|---|---|---|
| None | 82.9 | 43, 309 | 6.0, 4.5 |
| `target_us=2000` | 54.8 | 91, 307 | 3.9, 1.0 |
| `target_us=2000,slice_us=100` | 52.5 | 72, 266 | 3.5, 0.2 |
| `slice_us=100` | 61.0 | 36, 167 | 4.4, 0.6 |
| `target_us=2000,slice_us=500,writers=3` | 61.8 | 39, 163 | 3.8, 0.6 |
| `target_us=2000,bulk_threads=1` | 75.4 | 38, 186 | 4.6, 0.9 |
