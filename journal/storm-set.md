# The storm set

Levee was tuned on one storm, and was far slower on storms that differ from it a little. So a change is now judged on nine, which
[docs/internals/benchmarks.md](../docs/internals/benchmarks.md#the-storm-set) defines. All figures are from a 32-core virtual machine. Except at full scale, other programs
used 4 to 23 of its cores, and each figure is from one run.

## Who failed the writes with stock controllers?

With stock clientv3 controllers in 30 processes, 61 to 72% of the writes had failed. Write latency counts from the scheduled time, so it could not tell a slow
server from a late writer. The report now has the part of the latency before the writer sent the request.

On 32 cores with 10,000 writes/s and 300,000 objects, no write failed. On 16 cores with 15,000 writes/s, 200,000 objects and commit 9b7248b, the failure appeared:

| Threads in each of the 30 processes | Higher priority for | Failed writes | Median delay before sending, ms | Write p99, ms | Lists, s | Controllers, CPU s/GB |
|---|---|---|---|---|---|---|
| 16 | Nobody | 67% | 8,978 | 14,418 | 22.9 | 3.2 |
| 1 | Nobody | 41% | 2,884 | 17,302 | 27.0 | 3.0 |
| 16 | The members, by 19 nice levels | 58% | 8,651 | 14,942 | 12.5 | 2.2 |
| 16 | Writer and watchers, by 19 | **0** | 0.3 | 983 | Over 70 | 5.6 |
| 16 | Writer and watchers, by 10 | **0** | 0.4 | 709 | Over 70 | 6.3 |
| 1 (chosen) | Writer and watchers, by 10 | **0** | 0.3 | 356 | 53.6 | 3.6 |

**The benchmark's writer failed them.** Once it was behind, it used 3.6 to 4.1 cores instead of 2.5, and did not recover during the lists. We did not
profile why. A failing writer also shortens the storm, because the members then have no writes to apply. The writes and watches alone need 12 of these 16 cores, so
none of the last three storms ended within 70 s.

- The first guess was that the controllers' threads alone were the cause, and that fewer would fix it. It did not, but it stays: on 32 cores it lowered
  the controllers' CPU time from 3.6 to 2.2 s/GB, and the storm from 18.5 to 15.0 s.
- Pinning the writer to its own cores was not built. They would idle between writes, and the members would see a smaller machine than in earlier runs.
- A lower priority for the controllers needs no privilege, but it would also favor the members, and so hide how a server shares a busy machine.

## Kubernetes objects

One call of the generator for 6 GB would make the largest Deployments 30 times larger, and their blocks more compressible. So the data set consists of
shards of at most 20,000 Pods, each from its own seed. The values keep the benchmark's header and keys, so verification is unchanged. MinLZ ratios of
256 KiB of a list, for six seeds:

| | With Kubernetes' keys and no header | In the benchmark |
|---|---|---|
| `pods` | 10.40, 9.63, 9.81, 10.11, 10.01, 10.12 | 10.20, 9.44, 9.64, 9.91, 9.82, 9.93 |
| `mix` | 3.93, 3.63, 3.75, 3.67, 3.79, 3.75 | 3.90, 3.60, 3.72, 3.64, 3.76, 3.72 |

The load is in random order and the generator is sequential, so the writer holds all objects in memory. Each update starts from the loaded object.

## Smaller decisions

- **`small-members` has its own cluster.** A server may size its threads at its start, so a quota that is set later measures something else.
- **A cloud disk has one limit, and a cgroup two.** With 125 MiB/s for each, merges would not compete with lists. The read limit now follows the writes.
- **The disk bound uses compressed sizes,** and is absent if they fit the memory limit. Both make it lower, and so the target stricter.
- **etcd gave a wrong answer in `namespaces`:** an event at revision 62,982 followed a progress notification for 65,698. By its source, progress and the
  confirmation of a watch go through separate channels, so a notification can follow a watch that it does not cover. The benchmark requests progress
  only to measure, and now waits until every watch of a stream is confirmed. The next run had no wrong answer.
- **Idle stock watchers list again after a member is killed** (397 of 8,000), because they request no progress and so resume at a compacted revision.

## The set at a tenth of the scale

`storm all --scale 0.1 --seed 1 --warm-up 30s`, with commit 9b7248b in 256 MiB, and etcd 3.7.4 in 20 GiB with `--lists-only`. The rows in 256 MiB and the bounds
are from before the writer's priority was raised. Every bound is the roofline server's time. etcd failed no write before a storm.

| Storm | Bound, s | 9b7248b: storm, s | Median controller, s | Write p99, ms | etcd: lists, s | Write p99, ms | Failed writes |
|---|---|---|---|---|---|---|---|
| `plain` | 0.9 | 3.7 | 3.5 | 84 | 3.8 | 1,868 | 0 |
| `production` | 7.7 | 11.4 in 512 MiB, invalid | 5.1 | 214 | 10.4 | 287 | 0 |
| `production-leader-kill` | 7.7 | 15.5 in 512 MiB | 6.6 | 627 | 9.7 | 10,027 | 8.5% |
| `incompressible` | 5.4 | 5.5 | 1.2 | 70 | 6.6 | 2,294 | 0 |
| `namespaces` | 3.3 | 7.8 | 6.7 | 76 | 7.9 | 10,027 | 6.1% |
| `cloud-disk` | 3.1 | 6.2 | 3.2 | 156 | 7.7 | 10,027 | 1.5% |
| `object-writes` | 1.0 | 5.6 | 5.5 | 140 | 4.2 | 2,163 | 0 |
| `small-members` | 1.2 | 3.5 | 3.3 | 141 | 6.5 | 10,027 | 19% |
| `random` | 2.8 | 5.9 | 3.3 | 91 | 2.6 | 416 | 0 |

In 256 MiB, 9b7248b never confirmed 5 to 7 of `production`'s 800 watches, so those storms did not begin. In 512 MiB, the warm-up's watch lag p99 was 4.3 s.
etcd's `namespaces` is from a later run of `compare`, in which 9b7248b took 18.1 s. So these times vary twofold, and do not rank the servers.

## Two storms at full scale

`storm plain namespaces --roofline=false --timeout 130s`, alternately on an otherwise idle machine, with the benchmark of 76a549e. The scan ratio is the
bytes that one member read for lists, divided by those that it sent.

| | 9b7248b | 76a549e |
|---|---|---|
| `plain`: storm time, s | 61.2, 56.3, 59.2 | 55.2, 63.6, 68.8 |
| Lists, s | 58.7, 53.4, 57.2 | 51.1, 57.8, 61.6 |
| Median controller, s | 59.3, 54.8, 53.4 | 54.1, 63.4, 67.1 |
| Write p99, ms | 98, 71, 87 | 103, 126, 134 |
| Scan ratio | 0.067, 0.067, 0.067 | 0.069, 0.068, 0.065 |
| Peak memory, MiB | 1,370, 1,368, 1,375 | 1,567, 1,564, 1,570 |
| `namespaces`: of 3,000 controllers, listed at the end | 6, 12, 8 | 812, 417, 399 |
| Scan ratio | 11.6, 11.8, 11.7 | 2.9, 3.7, 3.8 |
| Members' CPU for lists, s/GB | 44, 50, 56 | 22, 30, 31 |
| Members' disk reads, GB | 192, 176, 173 | 150, 135, 133 |
| Refused lists | 248,553, 260,218, 254,030 | 0 |
| Watch lag p99, ms | 88, 96, 115 | 700, 651, 1,016 |

A limit of 310 s on each run was too short. Only the first run of 76a549e verified its answers, and its `plain` was valid. The other five have only the checks
on arrival, and four of them were interrupted at or shortly before the storm's timeout.

**A reduced scale hides the cliff.** `namespaces` took 2.4 times its bound at a tenth of the scale, and does not end at full scale.

## Full scale, after the ledger, the scheduler and compression

Three alternating pairs on a quiet 32-core machine, with the benchmark of 5570575. All were valid. Release 0.1.0 ignores `--compression`.

| | 0.1.0 | 5570575 |
|---|---|---|
| `plain`, s | 65.5, 58.5, 84.0 | 69.6, 67.5, 67.4 |
| Its lists alone, s | 61.7, 55.7, 77.3 | 61.8, 59.9, 60.8 |
| Its write p99, ms | 91, 81, 124 | 132, 124, 133 |
| `plain --data-set pods --compression`, s | 61.7, 63.6, 71.3 | 22.9, 30.3, 23.6 |

The host stole over 2 cores in the runs of 84.0 and 30.3 s. So `plain` gained nothing, and probably lost 5 s: its lists take as long, but the watches then need 6.6 to 7.8 s to become current, against 2.8 and 3.8 s
in the release's undisturbed runs. Catch-up now passes the CPU limit, which it used to bypass, and has a new reader. No profile separates the two. The write p99 rose by 40 ms, and that is not explained either.

A follower that was stopped for 10 minutes was current 195 s after it resumed with the storm (1d8073a).

### The figures of 0.1.0 on a faster machine

| | Levee in 2 GiB, three runs | etcd 3.7.4 in 20 GiB, one run | Roofline server, two runs |
|---|---|---|---|
| Storm time, s | 47.9, 44.6, 46.0 | Invalid; the lists alone took 183.9 | 36.2, 35.2 |
| Failed writes | 0 | 94% | 0 |
| Write p99, ms | 98, 88, 93 | Over 10,000 | 1,049, 426 |
| Write p99.9 and maximum of any run, ms | 154, 291 | | |
| Watch lag p99, ms | 122, 115, 115 | 22,020 | 1,081, 457 |
| Server CPU for lists, s/GB | 0.93, 0.81, 0.88 | 8.92 | 0.94, 0.83 |
| Peak non-reclaimable memory of a member, MiB | 1,370, 1,392, 1,381 | 9,811 | 18,030, 17,988 |

The **roofline server** shows what the machine and the clients allow. It is one process that answers the same clients from encoded bytes in memory, with
no disk, replication or pacing. etcd already refused 48% of the writes before the storm. Memory does not follow the load: with `--controllers 30` the storm took 10.2 s, and
the peak was 1,353 MiB. [memory.md](../docs/memory.md) has a plot.

The controllers verify lists in their receive buffers. With clientv3's own decoder and windows (`--standard-decoder --controller-window 0`), their one process reads only
3.3 GB/s even from the roofline server, and the storm took 188 s (one run, valid, write p99 88 ms). Such lists drift apart, and cost the members 2.3 CPU s/GB.

#### With faults

One run each. Every answer was right, and no member exceeded 69% of its budget. Writes that were sent to an affected member failed, since the benchmark does not retry them.

| `--fault` | Storm time, s | Longest time without an acknowledged write, s | Failed writes | Write p99, ms |
|---|---|---|---|---|
| `kill-leader` | 53.7 | 0.48 | 0.16% | 249 |
| `pause-follower` | 45.7 | 0.04 | 6.9% | Failed |
| `partition` | 75.8 | 1.06 | 8.1% | Failed |

#### Untidy and paginated storms

One run each, on another, slower 32-core machine. "Mixed" is `--arrival-spread 10s --min-range-fraction 0.5`. [sizing.md](../docs/sizing.md) has larger loads and separate machines.

| Storm | Storm time, s | Write p99, ms | Verdict |
|---|---|---|---|
| Plain | 73.5 | 106 | Valid |
| `--page-size 500` | 88.9 | 95 | Valid |
| Mixed, `--page-size 500` | 74.9 | 77 | Valid |
| Mixed, `--page-size 10000` | 85.0 | 140 | Valid |
| Mixed, `--slow-controller-fraction 0.25` | 80.0 | 96 | Valid |
| `--compression-ratio 1 --objects 1200000` | 69.3 | 457 | **Invalid**: in the warm-up the shared disk was saturated, and watch lag p99 was 2.5 s |

## `production` at full scale

One valid run of 976642c took 134.5 s, which is 1.54 times its slowest client's 87.6 s. The roofline server was not run, so the bound may be higher. Members read 119 GB from the disk to list 276 GB, at 2.7 CPU s/GB
against 1.25 in `plain`, and the rate fell from 3.0 to 1.7 GB/s while 26 cores stayed busy. So the lists share too little, and the controllers that already watch take a growing part of the machine.
