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

## Readings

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
- `large-objects` offers its controllers about 3.4 GB/s of events. None was current 34 s after the last list, when the run's timeout ended it. A longer timeout was not tried.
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
