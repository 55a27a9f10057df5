# Full-scale storms around the change of transport

Which rows are worst, and why? Five members of 2 GiB and all clients shared a 32-core AMD EPYC virtual machine and one disk. **Every row is one run**, with `--warm-up 10s`
(20 s for `production` and `warm`) unless stated, and no roofline server. Each group of rows had another machine. Steal changes times by a third, so compare only rows with little of it.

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
| e57808c, shared event segments and pacing by write latency | `plain` | 66.8, 62.3, 66.4 | 17, 78 | 90 | 1.23 | 0.07 | 45 | 4.3, 0.1 |
| | `production` | 147.7, 137.1, 91.5 | 27, 108 | 118 | 3.48 | 0.40 | 54 | 4.4, 0.2 |
| | `small-memory` | 91.5, 81.2, 91.5 | 33, 127 | 142 | 1.37 | 0.08 | 62 | 4.5, 0.2 |
| 6e4f15d, all with `--warm-up 10s` | `production` | 147.2, 138.6, 111.2 | 41, 166 | 194 | 2.56 | 0.41 | 52 | 4.7, 0.6 |
| | `production-leader-kill` | 151.1, 140.4, 110.8 | 37, 172 | 198 | 3.14 | 0.38 | 53 | 5.3, 1.8 |
| | `incompressible` | 62.2, 61.0, 35.3 | 72, 295 | 387 | 2.00 | 0.25 | 20 | 11.2, 1.4 |
| | `large-pages` | 80.2, 73.4, 79.6 | 25, 83 | 98 | 1.24 | 0.07 | 53 | 5.4, 2.1 |
| | `large-objects`, **invalid** | Over 100, 66.2, none | 31, 194 | 236 | 0.99 | 0.07 | 259 | 4.9, 1.2 |
| f969b63 with the benchmark of b25d0af, `--warm-up 10s --seed 31` | `production` | 158.4, 152.4, 114.4 | 37, 134 | 162 | 2.50 | 0.37 | 60 | 5.1, 0.4 |
| b25d0af, same machine and flags | `production` | 124.1, 121.8, 81.6 | 32, 121 | 143 | 3.52 | 0.46 | 46 | 4.3, 0.0 |
| | `plain` | 49.2, 46.1, 49.0 | 21, 84 | 98 | 1.01 | 0.07 | 33 | 4.3, 0.0 |
| | `random`, seed 1964205926474675250 | 37.3, 37.1, 12.3 | 53, 232 | 330 | 3.98 | 0.72 | 3 | 8.9, 0.1 |
| bcd1b03, warm-up of 20 s from here | `plain`, seed 41 | 54.2, 50.7, 53.9 | 20, 69 | 78 | 0.93 | 0.07 | 37 | 4.6, 0.5 |
| | etcd 3.7.4, same seed, **invalid** | None, 155.2, none | 94% failed | 17,433 | 7.48 | | 4 | 2.4, 0.0 |
| | `compressed-pods` | 17.2, 16.2, 17.1 | 24, 90 | 98 | 0.29 | 0.07 | 11 | 4.0, 0.2 |
| | `namespaces` | 23.5, 23.4, 19.1 | 26, 114 | 165 | 2.20 | 0.46 | 2 | 5.0, 0.3 |
| | `small-pages` | 70.7, 66.3, 70.6 | 17, 43 | 59 | 1.15 | 0.07 | 47 | 4.6, 0.3 |
| | `warm` | 8.2, 8.1, 5.8 | 13, 98 | 103 | | 1.00 | 8 | 6.4, 0.1 |
| | `small-memory` | 89.1, 78.7, 88.4 | 24, 80 | 90 | 1.45 | 0.07 | 60 | 4.9, 0.6 |
| fec2014 | `production`, seed 42 | 149.6, 139.8, 112.9 | 42, 144 | 176 | 2.54 | 0.39 | 54 | 4.9, 0.8 |
| 8b32955, delayed ping acknowledgements, same machine | `production`, seed 42 | 127.0, 121.9, 94.1 | 29, 111 | 132 | 3.19 | 0.43 | 45 | 4.6, 0.1 |
| | `large-objects` | 126.1, 63.9, 120.1 | 27, 122 | 200 | 1.07 | 0.07 | 415 | 5.0, 1.1 |
| | `object-writes` | 117.0, 59.8, 114.7 | 34, 99 | 164 | 0.90 | 0.07 | 395 | 5.1, 1.5 |
| | `random`, seed 5629293813030088782 | 152.1, 136.5, 132.6 | 29, 124 | 121 | 2.16 | 0.13 | 104 | 4.5, 0.5 |
| | `random`, seed 458645513659075176 | 78.8, 77.9, 59.3 | 23, 78 | 100 | 1.61 | 0.20 | 40 | 5.6, 0.2 |
| f969b63, alternating with the next group, `--warm-up 10s` | `production`, seed 51 | 206.3, 178.1, 173.1 | 49, 220 | 264 | 2.33 | | 74 | 4.9, 0.7 |
| | Seed 52 | 210.1, 183.4, 174.4 | 49, 236 | 279 | 3.65 | | 79 | 5.6, 2.0 |
| | Seed 53 | 187.7, 161.7, 155.5 | 46, 200 | 246 | 2.98 | | 67 | 5.1, 0.8 |
| 63fe94f | `production`, seed 51 | 174.8, 165.0, 137.9 | 47, 171 | 213 | 3.59 | | 62 | 5.8, 3.5 |
| | Seed 52 | 149.2, 142.0, 110.5 | 39, 147 | 179 | 3.20 | | 54 | 5.0, 0.8 |
| | Seed 53 | 170.5, 153.8, 137.4 | 39, 144 | 175 | 3.17 | | 61 | 5.1, 1.1 |
| | `priority`, **invalid** | Over 100, 99.4, none | 39, 137 | 161 | | | | 4.2, 0.9 |

## Readings

- The pairs give 0.85, 0.71 and 0.91 of the time of f969b63, and 1.8 to 2.1 times the client bound. The target was 1.2. That machine was slow: f969b63 took 158 s on another.
  No run compared 8b32955 with 63fe94f on one machine, so a regression between them is not excluded.
- Delayed ping acknowledgements lowered the warm-up's cores from 8.9 to 7.2 for the members, and from 3.1 to 2.3 for the watchers. Steal differed too, so they explain only part of the 23 s.
- `large-objects` was thought not to end. The timeouts of 100 and 110 s were shorter than it and `object-writes` need even now. The timeout of `priority` was too short as well.
  In that run, the median and worst probes took 0.67 and 1.38 s for the high tenant, 0.91 and 27.8 s for the normal one, and 7.6 and 25.5 s for the low one.
- Server s/GB subtracts the cores of the warm-up, so it rises when the warm-up gets cheaper. With writes and watches, `production` cost 7.94 at f969b63 and 6.32 at b25d0af.
- At least 3.5 cores were idle in every storm, even with a five times higher delay target.
- The own transport lowered the members' cores before the storm from 7.8 to 5.9 in `plain`, and from 9.8 to 7.7 in `production`. It hardly changed the time of `production`. There the members
  read 97 GB from disk, and catch-up loaded 87 million events to send 15 million.
- The first three runs of `production` read 97 to 102 GB at 650 to 690 MB/s, with two different schedulers. The first guess, that the shared disk sets that time, [did not hold](#what-limits-production). At e57808c, catch-up loaded 127 million events.
- In `cloud-disk` and `small-members`, the watches needed 19 to 20 s after the last list.

## What limits `production`

**Probably not the disk's bandwidth.** On the machine where `production` read 686 MB/s, `incompressible` read 972 MB/s. On another, eight `dd iflag=direct` readers of newly written files got
3.0 GB/s with reads of 1 MiB, 2.3 GB/s with 64 KiB and 0.85 GB/s with 16 KiB. The sizes of the members' reads were not measured, so their latency may still matter.

CPU is the likelier limit. At 6e4f15d the members used 13.8 cores, and 7 to 9 before any list. The controllers used 6.8, the writers 2.9 and the watchers 2.8.
The idle cores overstate the headroom: the unpaced [roofline server](roofline.md#on-levees-transport) also leaves 3.5 idle in `plain`, although 32 busy loops get 31.8 cores. The cause is unknown.

These profiles cover 12 s, from 45 s into the storm.

| Members, 12.9 cores | % | Clients, 11.2 cores | % |
|---|--:|---|--:|
| Frame writer: the socket is 15, and TLS 13, of which AES is 7 | 33 | grpc-go's reader: socket, TLS and frames | 31 |
| Loading list blocks | 12 | grpc-go's codec: buffers, copy and protobuf | 25 |
| Call handlers | 11 | Sending writes | 12 |
| Catch-up, which loaded 100 million events in the storm; 14 million were sent in all | 7 | grpc-go's writer | 10 |
| Frame reader | 7 | Digests for verification | 2 |

The clients' time is almost all in grpc-go, TLS and protobuf with stock options. The benchmark's own code has little to save, so it stayed as it is.

- 132 s into `production`, 295 controllers had listed and only 153 were current. Catch-up sets the median.
- The write median was 35 to 48 ms in its warm-up, with at least 14 idle cores. The members then read and wrote 420 MB/s, after the load. A warm-up of 10 s moves some of that work into the storm.
- `incompressible` ended 3 s after its slowest client, but has the worst write latency, with 11 idle cores. Its reads probably delay the log's fsync.
- `large-objects` offers its controllers about 3.4 GB/s of events. None was current 34 s after the last list, when the run's timeout ended it.
- With the leader killed, writes stopped for 0.56 s and 1,366 failed. 22 lists restarted, and compaction ended 374 watches, which listed again. Which clients had them was not recorded.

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

Consecutive storms on one cluster, with experimental parameters from a commit that was not kept. All were valid.

| Parameters | Storm, s | Write p50, p99, ms | Idle, steal |
|---|---|---|---|
| None | 82.9 | 43, 309 | 6.0, 4.5 |
| `target_us=2000` | 54.8 | 91, 307 | 3.9, 1.0 |
| `target_us=2000,slice_us=100` | 52.5 | 72, 266 | 3.5, 0.2 |
| `slice_us=100` | 61.0 | 36, 167 | 4.4, 0.6 |
| `target_us=2000,slice_us=500,writers=3` | 61.8 | 39, 163 | 3.8, 0.6 |
| `target_us=2000,bulk_threads=1` | 75.4 | 38, 186 | 4.6, 0.9 |

## Releases 0.1.0 and 0.2.0

The figures that the manual gave for those releases.

Members have 2 GiB. Memory is the highest member's non-reclaimable peak. Each figure is one valid run of a build of release 0.2.0, recorded at commits ac96f76 and 6de6f87.

| `STORM` | Storm time, s | Write p99, ms | Watch lag p99, ms | Failed writes | Memory, MiB |
|---|---|---|---|---|---|
| `production` | 134.5 | 96 | 117 | 0 | 1,603 |
| `plain` | 69.6, 67.5, 67.4 | 132, 124, 133 | 146, 130, 148 | 0.0% | 1,564 |
| `plain --data-set pods --compression` | 22.9, 30.3, 23.6 | 81, 89, 78 | 98, 104, 93 | 0.0% | 1,527 |
| `plain --tls --stock-watchers --watcher-lease-ttl 60s --fault kill-leader` | 73.1 | 424 | 424 | 0.16% | 1,584 |
| `plain --quota 10GB --stopped-follower 10m` | 114.6 | 199 | 230 | 0 | 1,588 |

- In `production` the median controller took 98 s, and the slowest client alone needs 88 s. Its lists drift apart, and cost the members 2.7 CPU s/GB.
- In `plain` they cost 1.25 CPU s/GB. Compressed Pods cost 0.34, and cross the network as 48 GB instead of 458.
- With the leader killed, writes stopped for 0.7 s, and none of the 8,000 leases expired. The writes that were sent to that member failed, since the benchmark does not retry them.
- With `--fault partition`, `plain` was valid and writes stopped for 1.2 s.
- The stopped follower resumed with the storm, 9 million writes behind, and was current after 195 s. Four members served the lists, and other programs used 3.5 cores.

### Storms that fail

No wrong answer was found in these, and no member exceeded its budget. One run each, and three of `namespaces`.

| Storm | Result | Commit |
|---|---|---|
| `namespaces` | **Does not end:** at most 812 of 3,000 controllers had listed after 130 s | ac96f76 |
| Every write changes an object ¹ | **Does not end:** no controller became current | 4b7c485 |
| Objects of 15 kB | **Does not end** | fad2767 |
| Members of 512 MiB | **Invalid:** watchers lag | fad2767 |
| 400 stalled watchers ¹ | **Invalid:** write p99 of 1.5 s | 4b7c485 |
| Paginated lists ¹ | **Invalid:** watch lag p99 of 2.4 s | 4b7c485 |
| 100,000 watchers on one member | **Invalid:** watchers lag during a list | d6396b3 |
| `--compression-ratio 1 --objects 1200000` | **Invalid:** watch lag p99 of 2.5 s in the warm-up | e04103a |

1. With another load generator than `levee-bench`.

Writes to a paused or cut-off member fail, and the benchmark does not retry them: 6.9% with `--fault pause-follower` and 8.1% with `--fault partition`, recorded at commit e04103a.
`production-leader-kill` has [no completed run at full scale](cost-of-fixes.md#with-the-leader-killed). The other storms of the set have run only at a reduced scale; the [journal](storm-set.md) has those figures.

### etcd's own benchmark tool

`go.etcd.io/etcd/v3/tools/benchmark` 3.7.3, against three new members without cgroups on the 8-core machine, in this order. Medians of
three alternating runs. "Many" is `--conns 100 --clients 1000`, and Puts have `--val-size 256 --key-space-size 100000`.

| Command | Levee/s | etcd/s | Ratio |
|---|--:|--:|--:|
| `put --total 1000` | 610 | 447 | 1.36 |
| `put --total 100000 --sequential-keys`, many | 24,900 | 15,900 | 1.56 |
| `range foo --total 2000` | 1,100 | 764 | 1.44 |
| `range foo --total 150000`, many | 41,300 | 30,200 | 1.37 |
| The same with `--consistency s` | 53,900 | 43,600 | 1.24 |
| `txn-put --total 20000 --txn-ops 10`, many | 13,900 | 5,260 | 2.65 |
| `txn-mixed "" --conns 16 --clients 64 --total 2000`, its reads | 1,230 | 173 | 7.12 |
| `stm --conns 16 --clients 64 --total 10000 --keys 10000 --keys-per-txn 4` | 3,300 | 2,740 | 1.20 |
| `lease-keepalive --total 100000`, many | 36,400 | 24,100 | 1.51 |
| `watch --conns 10 --clients 10 --streams 100 --watched-key-total 100 --key-space-size 100 --sequential-keys --put-total 3000`, its events | 112,000 | 102,000 | 1.10 |
| `watch-get --conns 2 --clients 10 --watchers 3000` | 2,380 | 1,640 | 1.45 |

## Operations of release 0.1.0 beside etcd

Recorded at 073c9fb with `compare --duration 2s`, on 32 cores. Medians of three alternating runs; [the manual](../docs/internals/benchmarks.md#the-comparison-of-operations) has the method.

### 20,000 objects of 256 bytes

With `--data-sets 20000x256B --warm-up 12s`. `get-txn` ran by itself.

| Row | Levee/s | etcd/s | Ratio (worst) | Empty handlers/s | Levee p99, ms | etcd p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| `get-one-client` | 1,170 | 766 | 1.53 (1.31) |  | 1.44 | 2.33 |
| `get-serializable-one-client` | 2,140 | 2,150 | 1.00 (0.93) | 2,540 | 0.93 | 0.99 |
| `get` | 110,000 | 76,500 | 1.44 (1.16) |  | 15.0 | 22.8 |
| `get-serializable` | 123,000 | 121,000 | 1.02 (0.72) | 140,000 | 21.2 | 18.6 |
| `get-uniform` | 103,000 | 79,700 | 1.29 (1.15) |  | 16.1 | 20.7 |
| `get-txn` | 70,300 | 40,200 | 1.75 (1.21) |  | 29.1 | 52.0 |
| `get-old-revision` | 100,000 | 79,400 | 1.26 (1.21) |  | 16.1 | 22.9 |
| `count` | 9,970 | 3,940 | 2.53 (1.87) |  | 2.99 | 7.97 |
| `list-small` | 6,950 | 5,560 | 1.25 (1.12) | 14,900 | 4.16 | 5.63 |
| `list-keys-only` | 5,140 | 3,970 | 1.29 (1.12) |  | 5.98 | 7.90 |
| `list-sorted` | 5,380 | 2,210 | 2.44 (2.11) |  | 5.63 | 18.0 |
| `list-stream` | 619,000 | 273,000 | 2.26 (1.54) |  | 12.1 | 24.8 |
| `list-unary` | 519,000 | 257,000 | 2.02 (1.57) |  | 15.6 | 26.6 |
| `list-pages` | 166,000 | 134,000 | 1.24 (1.02) |  | 36.9 | 44.3 |
| `list-small-in-storm` | 5,220 | 2,050 | 2.55 (2.23) |  | 26.5 | 44.5 |
| `put-one-client` | 645 | 588 | 1.10 (1.05) |  | 2.17 | 2.35 |
| `put` | 64,700 | 32,200 | 2.01 (1.85) | 211,000 | 18.7 | 36.1 |
| `txn` | 63,800 | 23,400 | 2.73 (2.28) |  | 16.8 | 53.0 |
| `put-watched` | 42,500 | 13,700 | 3.09 (2.86) |  | 27.4 | 101 |
| `watch-fan-out` | 420,000 | 251,000 | 1.67 (1.55) |  | 26.0 | 12.2 |
| `watch-catch-up` | 1,100,000 | 265,000 | 4.15 (3.67) |  | 143 | 602 |
| `restart` | 3.06 | 1.67 | 1.84 (1.25) |  | 328 | 602 |
| `watch-create` | 24,600 | 24,300 | 1.01 (0.97) | 28,200 | 25.2 | 25.3 |
| `lease-renew-once` | 116,000 | 68,700 | 1.69 (1.59) | 222,000 | 14.1 | 30.7 |
| `lease-renew` | 188,000 | 83,600 | 2.25 (2.19) | 581,000 | 5.28 | 19.2 |
| `lease-revoke` | 52,700 | 880 | 59.9 (53.7) |  | 28.2 | 651 |
| `lease-expiry` | 14,100 | 739 | 19.1 (13.1) |  | 142 | 2,720 |
| `lease-grant` | 83,400 | 23,100 | 3.60 (3.47) |  | 13.1 | 53.0 |
| `delete` | 92,300 | 34,500 | 2.68 (2.42) |  | 11.0 | 36.4 |
| `delete-range` | 384,000 | 234,000 | 1.64 (1.36) |  | 53.5 | 70.1 |
| `delete-prefix` | 527,000 | 286,000 | 1.84 (1.50) |  | 190 | 350 |
| `txn-batch` | 2,160 | 1,240 | 1.74 (1.58) |  | 95.7 | 136 |
| `get-large` | 4,740 | 3,700 | 1.28 (1.05) |  | 6.78 | 11.4 |
| `put-large` | 1,070 | 368 | 2.92 (2.54) |  | 37.1 | 140 |

### 300,000 objects of 3 kB

With `--data-sets 300000x3kB`. In `get-txn`, the benchmark's own recording of the answers probably limited both servers.

| Row | Levee/s | etcd/s | Ratio (worst) | Empty handlers/s | Levee p99, ms | etcd p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| `get-one-client` | 1,230 | 831 | 1.48 (1.33) |  | 1.40 | 2.19 |
| `get-serializable-one-client` | 2,220 | 1,980 | 1.12 (0.95) | 3,050 | 0.92 | 1.20 |
| `get` | 106,000 | 67,300 | 1.58 (1.52) |  | 14.7 | 30.6 |
| `get-serializable` | 139,000 | 110,000 | 1.26 (1.08) | 141,000 | 17.7 | 19.1 |
| `get-uniform` | 92,600 | 74,800 | 1.24 (1.18) |  | 16.5 | 23.3 |
| `get-txn` | 26,400 | 26,700 | 0.99 (0.80) |  | 144 | 100 |
| `get-old-revision` | 92,600 | 64,900 | 1.43 (1.34) |  | 17.0 | 28.2 |
| `count` | 10,000 | 358 | 28.1 (26.2) |  | 2.99 | 81.4 |
| `list-small` | 4,980 | 4,280 | 1.16 (1.10) | 10,300 | 5.98 | 7.62 |
| `list-keys-only` | 5,300 | 3,570 | 1.49 (1.42) |  | 5.60 | 9.41 |
| `list-sorted` | 5,460 | 1,480 | 3.69 (3.05) |  | 5.63 | 23.7 |
| `list-stream` | 298,000 | 192,000 | 1.55 (1.44) |  | 299 | 436 |
| `list-unary` | 272,000 | 111,000 | 2.46 (2.10) |  | 338 | 827 |
| `list-pages` | 98,000 | 23,600 | 4.15 (3.50) |  | 778 | 3,180 |
| `list-small-in-storm` | 1,710 | 484 | 3.53 (3.12) |  | 26.0 | 117 |
| `put-one-client` | 726 | 512 | 1.42 (1.26) |  | 1.91 | 2.77 |
| `put` | 55,400 | 17,800 | 3.11 (2.81) | 181,000 | 27.9 | 88.6 |
| `txn` | 58,600 | 9,870 | 5.94 (3.94) |  | 21.5 | 340 |
| `put-watched` | 56,700 | 11,000 | 5.14 (4.36) |  | 21.9 | 141 |
| `watch-fan-out` | 298,000 | 176,000 | 1.69 (1.53) |  | 29.2 | 20.5 |
| `watch-catch-up` | 367,000 | 180,000 | 2.04 (1.98) |  | 434 | 889 |
| `restart` | 1.42 | 0.304 | 4.67 (3.07) |  | 709 | 3,290 |

### The rows below twice etcd's rate

| Rows | What bounds them |
|---|---|
| Concurrent point reads, `watch-create`, `get-serializable-one-client` | gRPC and clientv3. Empty handlers reach only 1.2 to 1.5 times etcd's serializable reads and watch creations, and 1.8 to 2.2 times its linearizable reads. |
| `get-one-client`, `put-one-client` | Messages and the fsync. A round trip to an empty handler takes 0.33 to 0.39 ms. Through a follower, a read adds two round trips between members, and a write also adds an fsync. etcd sends the same messages. |
| `watch-fan-out` | Not at a limit. Levee uses a third of etcd's CPU for an event, but it [batches events](../docs/watches.md), and their lag has the higher p99. |
| Small lists, pages of small values, `list-stream` of large values, `get-large`, `get-txn`, `lease-renew-once`, range deletions, `txn-batch`, a small `restart` | Not at a limit. [The journal](operation-speed.md) has the profiles that were taken. |

For about 15 s after a bulk load, members copy and merge its values, and one client's requests can be a third slower than etcd's.

### More data than memory

One member and the clients on an 8-core virtual machine, with `--members 1 --data-sets 2000000x3kB`: 6 GB in Levee's 2 GiB, all of it
in etcd's 20 GiB. That machine's speed drifts by up to a factor of 2 between runs.

| Row | Levee/s | etcd/s | Ratio (worst) | Levee p99, ms | etcd p99, ms |
|---|--:|--:|--:|--:|--:|
| `get` | 51,300 | 34,700 | 1.48 (1.00) | 29.7 | 33.0 |
| `get-uniform` | 39,000 | 38,700 | 1.01 (0.67) | 37.6 | 32.1 |
| `list-stream`, 1.5 GB | 324,000 | 94,900 | 3.41 (1.85) | 1,610 | 5,800 |
| `list-unary`, 1.5 GB | 290,000 | 68,100 | 4.26 (2.35) | 1,970 | 7,370 |
