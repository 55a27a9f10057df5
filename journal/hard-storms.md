# The hard storms on one machine

## The problem

Separate machines and a real kube-apiserver had shown three gaps that no storm of the set showed: one slow member, slow disks under `production`,
and watches with `prev_kv` over a large, cold range. Finding where their time went had needed a patched benchmark and scripts on every machine.

The set now has `slow-member`, `production-cloud-disk`, `kubernetes` and `kubernetes-cloud-disk`, and every storm prints the tables below.
[The benchmarks](../docs/internals/benchmarks.md#where-the-time-goes) describe how each figure is measured.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| How are the lists attributed to members? | The controllers' gRPC statistics handler notes each call's address | The members' metrics exist only in Levee, and do not know which controller waited |
| How is waiting measured? | The threads' states are sampled at random intervals | Delay accounting is off by default, and cgroup v1 has no pressure files. The coordinator's own poll of 100 ms has the period of a CPU quota |
| Is a kube-apiserver one controller? | Each of its watch caches is one | It has a client for each resource. On a shared stream, the Pod watch would hold back the progress notifications of the Leases |
| Does a late consistent read make a run invalid? | No, it is counted | The definition of a valid run is fixed |
| What does a run without cgroups say of memory? | Only a failure | It used to report "no OOM kill", which could not fail. Refusing to run would exclude laptops |

The thread samples count a thread as runnable while an idle virtual CPU wakes up. So about two threads of a member "wait for a core" even when half of the machine is idle.

## Method

Each figure is from **one run** at full scale, on a 32-core AMD EPYC virtual machine that ran nothing else. Members and clients share its cores and its disk.
The storms from `production` had a warm-up of 60 s instead of five minutes, so they had less history. A storm that shared the cluster of another had 20 s. No answer was wrong, and no member exceeded 1,549 MiB.

```sh
levee-bench storm kubernetes kubernetes-cloud-disk --seed 8101 --timeout 200s -- levee-0.5.0 serve                             # machine A
levee-bench storm production slow-member --seed 8101 --warm-up 60s --timeout 300s --roofline=false -- levee-0.5.0 serve        # machine A
levee-bench storm production-cloud-disk --seed 8101 --warm-up 60s --timeout 330s -- levee-0.5.0 serve                          # machine B
levee-bench storm production slow-member --seed 8101 --warm-up 60s --timeout 300s --roofline=false                             # machine B, 2ecddc36
```

2ecddc36 [spreads bulk work](spreading.md) over the members. It precedes the catch-up segments and the new index. The hypervisor withheld 5.6 cores in `kubernetes`, 1.6 in `kubernetes-cloud-disk`, and at most 0.2 in the others.

## `production` and its variants

| | 0.5.0 `production` | 0.5.0 `slow-member` | 0.5.0 `production-cloud-disk` | 2ecddc36 `production` | 2ecddc36 `slow-member` |
|---|--:|--:|--:|--:|--:|
| **Storm, s** | **124.5** | **Not ended at 300** | **221.9** | **133.0** | **147.3** |
| Valid | Yes | No | Yes | Yes | Yes |
| Roofline server, on machine B | | | 112.4 | 112.4 | 112.4 |
| Slowest client by itself | 79.8 | 79.9 | 79.9 | 79.8 | 79.8 |
| Reading 3.5 GB from a disk once | No limit | No limit | 28.0 | No limit | No limit |
| Sending 270 GB over the links | No limit | No limit | No limit | No limit | No limit |
| Storm / bound | | | 1.97 | 1.18 | 1.31 |
| Arrived: 50%, 90%, last, s | 15, 27, 30 | 15, 27, 30 | 15, 27, 30 | 15, 27, 30 | 15, 27, 30 |
| Listed | 87, 110, 122 | 146, 264, 273 | 129, 176, 186 | 92, 118, 131 | 100, 129, 143 |
| Listed by stream | 63, 93, 109 | 45, 145, 271 | 84, 143, 161 | 62, 98, 118 | 66, 103, 128 |
| Listed by pages | 105, 111, 122 | 222, 269, 273 | 161, 180, 186 | 112, 120, 131 | 123, 132, 143 |
| Current | 106, 121, 125 | 160; 38 never | 198, 221, 222 | 104, 129, 133 | 118, 145, 147 |
| From listed to current | 12, 21, 30 | 6; 38 never | 46, 75, 105 | 10, 20, 28 | 12, 24, 42 |
| Write: p50, p99, ms | 31, 103 | 13, 264 | 22, 401 | 30, 115 | 34, 313 |
| Event of a long-lived watcher | 44, 123 | 28, 189 | 35, 444 | 41, 137 | 48, 240 |
| Page | 128, 2,392 | 16, 5,865 | 198, 4,391 | 146, 2,523 | 124, 3,981 |
| Clients' cores; idle cores | 12.2; 4.5 | 9.0; 10.4 | 10.6; 7.7 | 12.3; 4.1 | 11.9; 5.0 |

The roofline server let writes time out from 25 s on, as in [earlier runs](storm-set.md). Its clients alone nearly fill this machine.

Members, until 90% of the controllers were current. A range covers the members without a quota, and the slow one follows the semicolon.

| | 0.5.0 `production` | 0.5.0 `slow-member` | 0.5.0 `production-cloud-disk` | 2ecddc36 `production` | 2ecddc36 `slow-member` |
|---|--:|--:|--:|--:|--:|
| Computing: cores in user mode | 1.9 to 2.1 | 1.6 to 1.8; 1.1 | 1.7 to 1.9 | 2.0 to 2.2 | 2.1 to 2.3; 1.1 |
| Sending and I/O: cores in the kernel | 0.8 to 0.9 | 0.8 to 0.9; 0.4 | 0.7 to 0.8 | 0.8 to 0.9 | 0.9 to 1.0; 0.4 |
| Lists sent, MB/s | 412 to 510 | 179 to 203; 140 | 231 to 261 | 404 to 445 | 413 to 482; 88 |
| Controllers' events sent, MB/s | 58 to 75 | 66 to 78; 44 | 57 to 84 | 55 to 78 | 65 to 120; 5 |
| On disk: threads | 0.9 to 1.0 | 0.7 to 0.8; 0.4 | 3.4 to 4.2 | 1.0 | 1.2 to 1.5; 0.6 |
| Disk reads, MB/s | 157 to 180 | 136 to 148; 50 | 95 to 99 | 164 to 173 | 174 to 213; 61 |
| Waiting for a core or the quota: threads | 5.0 to 5.6 | 1.9 to 2.0; 6.7 | 2.9 to 3.2 | 5.5 to 5.7 | 5.2 to 5.5; 5.4 |
| Waiting for a list request, % of the time | 7 to 8 | **40 to 67**; 10 | 21 to 26 | 7 to 8 | 7 to 8; 5 |
| Open lists | 18 to 45 | 4 to 7; **100** | 23 to 34 | 27 to 34 | 22 to 51; 19 |
| Bulk work limited for the CPU, % | 67 to 84 | 8 to 15; 99 | 40 to 52 | 82 to 88 | 62 to 82; 91 |
| Bulk work limited for the disk, % | 3 to 11 | 2; 95 | 14 to 26 | 2 to 11 | 1 to 10; 79 |
| Page p50, ms | 92 to 206 | 12 to 15; **2,327** | 154 to 262 | 131 to 164 | 108 to 151; 389 |
| Refused list calls | 0 | 0 | 0 | 80 to 1,802 | 357 to 4,090; 12,459 |
| Disk bytes read per stored byte of values | 5.6 to 6.4 | 11.8 to 12.8; 4.3 | **6.1 to 6.3** | 6.2 to 6.5 | 7.3 to 8.9; 2.6 |

The last controllers. Each cell has their mean, and that of all 300 in parentheses.

| | 0.5.0 `production` | 0.5.0 `slow-member` | 0.5.0 `production-cloud-disk` | 2ecddc36 `production` | 2ecddc36 `slow-member` |
|---|--:|--:|--:|--:|--:|
| Count; paginated; slow readers | 30; 30; 9 | 38; 33; 3 | 30; 30; 4 | 30; 30; 8 | 30; 29; 7 |
| Listed MB (909) | 1,142 | 848 | 1,067 | 1,182 | 1,097 |
| Own reading, s (3) | 11 | 3 | 7 | 12 | 9 |
| Waiting for the list, s | 85 (63) | 193 (118) | 148 (103) | 93 (67) | 106 (74) |
| Catch-up, s | 11 (11) | 92 (21) | 54 (46) | 12 (11) | 15 (13) |
| Their list calls by member, s | 26 21 12 13 17 | **178** 8 3 2 2 | 32 24 28 30 36 | 21 18 20 20 19 | 14 17 35 22 21 |
| Their watches by member | 0 19 6 0 5 | **38** 0 0 0 0 | 4 0 0 26 0 | 0 5 16 0 9 | 4 1 0 17 8 |

- **`production` is limited by the machine's cores.** The clients take 12 and the members 14, of which 7 go to the writes and watchers. Paginated lists end last, because each has one page in flight beside streams that always have data ready.
- **`slow-member` on 0.5.0** had two bottlenecks in turn. Every paginated list waited for the slow member, while the others had no request for half of the time. Then all 38 watches that never became current were on it.
  With spreading, that member gets a fifth of another's list bytes and 4 watches, and the storm takes 1.11 times as long as `production`.
- **`production-cloud-disk` is limited by its reads.** Reads and writes together stay at the disk's limit, and each member reads its values six times. A catch-up takes four times as long as on the fast disk.

## `kubernetes` on 0.5.0

Three of the six controllers list the Leases, which takes a second. So "90%" and "last" both mean the slowest Pod cache.

| | `kubernetes` | `kubernetes-cloud-disk` |
|---|--:|--:|
| **Storm, s** | **30.5**, valid | **Not ended at 200**, invalid |
| Roofline server | 8.8 | 8.8 |
| Slowest client by itself | 0 | 0 |
| Reading 3 GB from a disk once | No limit | 25.2 |
| Sending 18 GB over the links | No limit | No limit |
| Storm / bound | 3.47 | |
| Listed: 50%, last, s | 1.4, 22.8 | 0.9, 89.8 |
| Current: 50%, last, s | 1.5, 30.5 | 1.0; no Pod watch |
| Write: p50, p99, ms | 41, 171 | 14, 1,655 |
| Event of a long-lived watcher | 45, 190 | 70, **90,178** |
| Read of one key | 8, 43 | 28, **3,097** |
| Consistent reads over 3 s | 116 of 2,381 | 6,452 of 17,657 |
| Clients' cores; idle cores | 6.0; 11.9 | 4.3; 17.7 |

| Members 0 to 4; 2 is the leader | `kubernetes` | `kubernetes-cloud-disk` |
|---|--:|--:|
| Computing: cores in user mode | 1.0, 1.5, 1.3, 1.8, 1.0 | 1.0, 1.1, 1.3, 1.1, 1.0 |
| Sending and I/O: cores in the kernel | 0.6, 1.0, 1.0, 1.1, 0.7 | 0.5, 0.6, 0.9, 0.6, 0.6 |
| Lists sent, MB/s | 0, 201, 0, 401, 2 | 0, 61, 30, 0, 0 |
| Controllers' events sent, MB/s | 13, 27, 28, 28, 26 | 13, 0, 13, 17, 25 |
| On disk: threads | 2.8, 3.5, 2.9, 3.5, 2.5 | 4.2, **13.7, 18.2, 14.1, 13.0** |
| Disk reads, MB/s | 49, 177, 65, 188, 24 | 21, 60, 68, 55, 44 |
| Disk writes, MB/s | 64, 47, 45, 51, 40 | 42, 57, 48, 47, 45 |
| Waiting for a list request, % of the time | 100, 26, 100, 27, 96 | 100, 62, 55, 100, 100 |
| Bulk work limited for the disk, % | 30, 81, 10, 83, 39 | 31, 50, 68, 55, 47 |
| Disk bytes read per stored byte of values | 0.5, 1.8, 0.7, 1.9, 0.2 | 1.4, 4.0, 4.5, 3.7, 2.9 |

- **`kubernetes` waits for three streams** of 270 MB/s each, two of them on one member, while three members and 12 cores are idle. Their members limited bulk work for the disk 80% of the time. All five share one disk here, 20 s after the load.
- **`kubernetes-cloud-disk` waits for small reads.** Members 3 and 4 served no list, yet had 13 threads on disk at 50 MB/s, so they probably ran out of operations: they had the three Pod watches, and each event needs its previous value.
  The long-lived watchers and the point reads fell behind with them.

## 31bf46b6 beside 0.5.0

One alternating pair of each storm at full scale, on one 32-core AMD EPYC virtual machine, with the `levee-bench` of 31bf46b6. All four runs were valid, and no write failed.
One pair does not establish a gain or a regression.

```sh
levee-bench storm production --warm-up 60s --timeout 240s --roofline=false --seed 9317 -- LEVEE serve
levee-bench storm plain --timeout 120s --roofline=false --seed 9317 -- LEVEE serve
```

| | 0.5.0 `production` | 31bf46b6 `production` | 0.5.0 `plain` | 31bf46b6 `plain` |
|---|--:|--:|--:|--:|
| **Storm, s** | **129.2** | **117.8** | **54.2** | **73.0** |
| Lists only, s | 126.5 | 117.1 | 50.2 | 66.6 |
| Warm-up: write p50, p99, ms | 10, 19 | 11, **176** | 10, 16 | **38, 170** |
| Warm-up: watch lag p50, p99, ms | 13, 28 | 13, **258** | 12, 22 | **49, 198** |
| Storm: write p50, p99, ms | 35, 111 | 25, 123 | 19, 57 | 27, 87 |
| Storm: watch lag p50, p99, ms | 47, 137 | 36, 139 | 25, 71 | 33, 106 |
| Server cores: warm-up, storm | 7.7, 14.3 | 6.7, 14.3 | 6.6, 15.5 | 7.9, 13.9 |
| Server CPU, s/GB: lists; with writes and watches | 3.18; 6.84 | 3.37; 6.32 | 0.98; 1.71 | 0.89; 2.03 |
| Steal, cores: warm-up, storm | 0.1, 0.2 | 0.0, 0.1 | 0.0, 0.2 | 0.4, **3.7** |
| Warm-up: disk reads, writes, MB/s | 26, 163 | 136, 251 | 64, 156 | 301, 350 |
| Storm: disk reads, writes, MB/s | 875, 174 | 807, 176 | 375, 167 | 323, 169 |
| Peak memory, MiB | 1,529 | 1,532 | 1,525 | 1,482 |
| Peak disk use of a member, GB | 6.6 | 7.5 | 4.2 | 4.6 |
| Load, s | 74.6 | 59.0 | 58.4 | 55.4 |

Two earlier alternating pairs of `plain` at full scale ran on another machine. All four runs were valid.

| | 0.5.0, first | 15a13dc1, first | 0.5.0, second | 15a13dc1, second |
|---|--:|--:|--:|--:|
| **Storm, s** | **56.7** | **55.5** | **62.2**, with 2.4 cores of steal | **54.5** |
| Storm: write p99, ms | 89 | 66 | 68 | 54 |
| Warm-up: write p50, p99, ms | 12, 34 | 43, 136 | 12, 90 | 29, 126 |
| Peak memory, MiB | 1,515 | 1,499 | 1,516 | 1,482 |

- **The write p99 of the warm-up is worse than on 0.5.0 in all four pairs.** The cause is unknown. In both warm-ups of 31bf46b6 the members read five times as much from disk and wrote 1.5 to 2.2 times as much, which suggests background work after the load. No profile confirms that.
- **`plain` took 35% longer on 31bf46b6,** in a run with 3.7 cores of steal. The pair does not separate the steal from a regression, so it needs repeating.

### Where the time goes in `production` on 31bf46b6

The storm took 117.8 s, which is 1.54 times the 76.7 s of the slowest client by itself. The roofline server was not run. Neither the disk (3.5 GB to read once) nor the links (263 GB) had a limit.

| Controllers, s | 50% | 90% | Last |
|---|--:|--:|--:|
| Arrived | 14.4 | 27.1 | 29.9 |
| Listed | 79.5 | 105.6 | 117.1 |
| Listed by stream | 60.4 | 89.6 | 110.5 |
| Listed by pages | 97.4 | 107.1 | 117.1 |
| Current | 80.9 | 108.4 | 117.8 |
| From listed to current | 1.3 | 3.2 | 6.6 |

| Members, first 108 s | 0 | 1 | 2 | 3 | 4, leader |
|---|--:|--:|--:|--:|--:|
| Computing: cores in user mode | 1.96 | 2.02 | 1.93 | 2.06 | 2.13 |
| Sending and I/O: cores in the kernel | 0.86 | 0.91 | 0.87 | 0.89 | 0.98 |
| Sent to controllers: lists, events in MB/s | 455, 52 | 515, 59 | 523, 55 | 502, 42 | 450, 96 |
| On disk: threads | 0.87 | 0.90 | 0.86 | 0.93 | 0.98 |
| Disk reads, writes in MB/s | 169, 37 | 176, 35 | 167, 31 | 160, 35 | 176, 35 |
| Waiting for a core or the quota: threads | 5.12 | 5.30 | 5.19 | 5.27 | 5.56 |
| Waiting for a list request: % of the time | 2 | 1 | 1 | 2 | 2 |
| Open lists; of those waiting for a slot | 30.1; 0.0 | 33.5; 0.0 | 32.3; 0.0 | 41.7; 0.0 | 22.3; 0.0 |
| Bulk work limited for CPU, disk, link: % of the time | 91, 9, 0 | 87, 13, 0 | 87, 9, 0 | 85, 9, 0 | 68, 12, 0 |
| Whole storm: page p50, p99 in ms | 119, 2245 | 132, 2621 | 117, 2359 | 146, 3621 | 107, 1098 |
| Whole storm: failed or refused list calls | 547 | 635 | 168 | 1592 | 94 |
| Whole storm: disk bytes read per stored byte of values | 5.3 | 5.6 | 5.6 | 5.2 | 5.6 |

The clients used 12.2 cores, and 4.3 of the 32 were idle. A page took 122 ms at p50 and 2,359 ms at p99.

| Mean controller | All 300 | Last 30 |
|---|--:|--:|
| Paginated, slow, restarted: count | 150, 29, 0 | 26, 14, 0 |
| Listed MB | 886 | 1225 |
| Arrival, s | 15.1 | 13.7 |
| Own reading, s | 3.8 | 22.5 |
| Waiting for the list, s | 56.2 | 72.4 |
| Catch-up, s | 1.6 | 3.1 |
| List calls by member, s | 11 12 12 15 8 | 18 25 15 15 12 |
| Watches by member: count | 56 55 61 42 86 | 2 2 12 7 7 |

The storm is still limited by the machine's cores. The last controllers lost most to their own reading, 18.7 s more than the mean. The mean catch-up takes 1.6 s, against 11 s in the earlier run of 0.5.0 above.

## Wrong guesses

- I expected the slow member's lists never to end, as on separate machines. Here they ended after 273 s, and its watches did not.
- I expected the slowest client to be the bound of `production`. The roofline server takes 112 s.

## What to do next

1. Repeat both `kubernetes` storms and `production-cloud-disk` on the catch-up segments and the new index, in three alternating pairs.
2. Attribute the six bytes that a member reads for each stored byte. List blocks were 0.33 bytes for each listed byte in `production-cloud-disk`, which is about half of them.
3. Give a page the turn that a stream has, so that paginated lists do not form the tail.
4. A single stream adds about one core to its member. Find out what keeps it at 270 MB/s.
5. The `kubernetes` storms omit Events, the lists that follow a failed consistent read, and kube-apiserver's time for decoding. Each would make them harder.
