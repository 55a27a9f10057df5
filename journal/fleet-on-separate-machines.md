# The fleet storm on separate machines

## Questions

On one machine of 32 cores, the clients of [the fleet storm](fleet-storm.md) used 12 cores, and its disk held a quarter of the data. So these need separate machines:

1. Is the full `fleet` valid in 2 GiB a member, without and with the loss of the leader's machine? What limits it?
2. How many writes a second do members with their own cores acknowledge, beside etcd?
3. Does a follower that was paused for ten minutes, or a replaced member, catch up under those writes?

The smallest cluster for the first has one machine for each of the 15 members. The clients need about 8 cores for the writes, and as much link rate as the ten learners.

## Answers

1. **No run was valid.** The full size did not fit the disks. With 4.7 million objects, no answer was wrong and no member passed 1,546 MiB, but writes were refused, watches lagged and the storm did not end.
2. 83,100 writes/s under overload, against etcd's 5,600 on the same machines. The target was 150,000.
3. Yes: in 166 s and 133 s, with 2 million objects.

## The machines

Each member had an 8-core AMD EPYC VM and a 2 GiB cgroup. The clients had 17 to 19 more VMs. User-space tunnels took about one more core of each voter, and two sampled connections retransmitted 2% and 12%.
The hypervisors withheld up to 65% of single VMs' cores, for minutes, and on changing VMs. From run 3 on, a CPU test chose the best VMs for the members, and dropped the worst of all. That predicted little.
Every figure is from one run, and **no change below has an isolated gain on these machines**, because the steal time differed more than the builds.

| Cores stolen from a voter | Intervals of 10 s under the writes, in runs 3 to 5 | With refused writes |
|---|--:|--:|
| Below 1 | 710 | 5% |
| 1 to 2 | 252 | 28% |
| 2 to 3 | 89 | 54% |
| 3 or more | 72 | 88% |

A voter needs 3.1 to 3.6 cores before the storm. One that falls behind refuses its fifth of the writes, and clientv3 keeps sending them there.

## Runs

| Run | Build | Objects | Result |
|---|---|---|---|
| 1 | bcd1b03 | 10 million | Loaded 16.6 GB in 450 s. 40,000 to 50,000 writes/s. The history grew by 36 MiB/s, and the disks of 24 GiB were full after 4 of the warm-up's 5 minutes. Stopped, not verified |
| 2 | bcd1b03 | 5 million, 60 s of warm-up | About 45,000 writes/s before the storm. Lists at 5.5 GB/s. Stopped for the fixes, not verified |
| 3 | 70476f9 | 5 million | 50,000 writes/s for over 3 minutes, then steal. Two starved learners were destroyed, and their 300 stock controllers, which have no keepalive, never noticed. Stopped, not verified |
| 4 | With d953584 | 4.7 million | No fault. 49,474 and 46,070 writes/s before and in the storm. After 7 minutes, 2,947 controllers had listed and 2,476 were current. Compaction ended 26 lists and 12 watches. Two leaders gave up their role because their commits were slow. Verified: 41.9 million writes, 437 million listed keys, 283 million events |
| 5 | The same | 4.7 million | The leader's VM was destroyed about 10 s into the storm. Writes stopped for 0.96 s. 46,260 and 34,434 writes/s. All had listed after 341 s, and 2,383 were current after 7 minutes. Compaction ended 5 watches. Verified: 41.6 million writes, 439 million keys, 236 million events |

Runs 4 and 5 ran at the same time on different VMs, with `--timeout 7m --drain-timeout 4m`. Fewer objects also mean fewer heartbeat keys: 235,000.
At the first minutes' rate of 5.5 GB/s the lists would take 170 s. The links were not measured alone, so there is no better bound.

## Limit 1: apply waited for other goroutines

A voter that was behind used only 0.3 cores on its apply goroutine. An execution trace of 3 s showed why.

| The apply goroutine, share of its time | Run 1 | Run 3, another voter that was behind |
|---|--:|--:|
| Running | 38% | 44% |
| Runnable | 16% | 20% |
| Its own disk reads and allocations, and waiting for lookups | 26% | 7% |
| Waiting for Pebble to publish | 11% | 3% |
| Waiting for insertions | 8% | 25% |

Run 3 also has half the index, so the lookups' row overstates the gain.

- **Wrong assumption: four insertions ran at once.** Pebble publishes batches in order, so each commit of event rows waited for the earlier key rows. Event rows now travel with their key rows, unless the batch has lease or inline rows, whose order matters (70476f9).
  In `BenchmarkGrowth` on 3 shared cores, the time outside lookups fell from 3.6, 2.6 and 2.8 µs a write to 2.4, 1.7 and 2.2. The runs alternated. The whole rate changed less than its noise.
- **Wrong assumption: lookups overlapped the preceding group.** One `Apply` call had at most 1 MiB, which is one group. It now has up to 1/32 of Raft's memory, and the next group's cache search precedes the wait. Not timed alone.
- The wait then moved to the queue of insertions. While that is full, the Writer now fills a larger batch (d953584). Not timed alone.

## Limit 2: garbage work kept new runs from merging

Two minutes after compaction began, a voter's runs grew from 11 to 49 within 140 s, and back-pressure stopped its writes. For 90 s it committed no merge. That fits `EstimateGarbage`, whose reads follow the size of the store, but no stack confirms it.
Then the store shrank without any merge, because rewrites of files had precedence, and steady compaction always leaves one.

Above 18 runs, a merge of new runs now comes first, also between the files of an estimate (ff93d65).

| | Five voters in run 3 | Nine voters in runs 4 and 5 |
|---|---|---|
| Highest run count | 21, 31, 38, 49, 51 | 18 to 35, and 45 on a starved one |
| Highest sum of write delays | 135,000 s | 5,600 s |

That fix was incomplete, because it [counted an unfinished merge as one run](bugs/incomplete-merges-delay-writes.md).

## Limits that remain

- **The `prev_kv` watches of all heartbeats cannot catch up on a busy member.** They receive 45,000 events/s, which is most of all events, so they set the lag's p99. They stayed within the watch cache for over 3 minutes of run 3.
  Once behind, they get one paced worker, and a random read for each previous value: 5,000 to 25,000 events/s under steal, and up to 100,000 without writes. The cache of previous values serves only the dispatcher, and its 64 MiB hold 150,000 keys.
  The write rate alone does not cause it. One member in 2 GiB took Txns of 50 Puts over 300,000 keys of 400 bytes, with its files in the page cache, and a `prev_kv` watch started 15 s behind.
  On 3 cores it received 155,000 events/s beside 41,000 writes/s, and was current within 10 s. On one core it took 5 s, while writes fell to 13,000/s. Those are single runs, without lists or a cold disk.
  My first guess for such a lag, the member's limit on unsent bytes, was wrong: the watchers' VM had 64% steal, and the round trip was 30 to 150 ms against a window of 1 MiB.
- **Controllers catch up slowly.** In run 4, 961 were current when 2,430 had listed. Each learner read about 150 million events from the index, in a run of 35 million, because a controller needs about 0.2% of them and events have no index by key.
- **A lost reset leaves a stock client waiting.** At the sockets' memory limit, learners reset 115 connections, the logged ones after stalls of 0.25 to 1 s. Afterwards 30 connections existed only at the clients, and 27 controllers never listed, even on an idle cluster.
  On a lossy link such a stall can be one retransmission timeout. Client keepalive would end the wait.
- **A full write pool costs CPU.** `rankCandidates` then scans 5,000 connections every 25 ms, which took 0.13 to 0.22 cores from a member that was already behind.
- **History is stored twice,** in the log and in runs, because a heartbeat outlives its copy window. Copying only after about 30 s would skip most heartbeats. It needs a bitmap of superseded revisions, and another measure of the copier's backlog. Not built.

## The peak write rate

Five members, 2 million objects, 8,000 watchers, 90% heartbeats, mutual TLS. etcd had 28 GiB and `GOGC=400`. No run was valid.

| Server | VMs | Offered | Acknowledged | Remark |
|---|---|--:|--:|---|
| bcd1b03 | First set | 150,000 | 74,400 | 2.9 to 4.9 cores a member |
| bcd1b03 | First set | 70,000 | 68,600 | Watch lag p99 38 s |
| etcd | First set | 20,000 | About 9,000 | From the progress lines; not verified |
| With d953584 | Second set | 100,000 | 83,100 | 3.5 to 4.1 cores a member |
| etcd | Second set | 15,000 | 5,600 | 10,000 for the first 15 s |

A member spends about 46 µs for each write of the cluster. The profile is flat: serving its fifth of the calls is about half, and apply with its insertions a sixth.
So 150,000/s would take 7 of these cores, beside the tunnels. No profile suggests one change that would double the rate.

## Catch-up under 50,000 writes/s

Five voters at 70476f9, with 2 million objects and five minutes of history. The clients used four of them. The fifth got SIGSTOP for ten minutes, and was later removed and added again with an empty disk.

| | Behind by | Current after | Its directory |
|---|---|---|---|
| Paused | 30 million revisions | 166 s, of which the snapshot took 99 | 18.4 GB |
| Replaced | Everything | 133 s, as a voter | 18.2 GB |

All 53 million writes and 113 million events were verified, and the final lists came from the replacement. The paused member's own copy was not listed.
The run was invalid: one voter refused 0.45% of all writes, write p99 was 1.9 s, and the leadership was moved by hand before the pause.

## The targets

| Target | State | Distance |
|---|---|---|
| `fleet` valid within 1.5 times its bound | **Missed** | Not ended after 420 s, against about 170 |
| 150,000 writes/s on separate machines | **Missed** | 83,100, and only under overload. Consensus alone commits 281,000 |
| 10 times etcd on one machine | Not measured again | On separate machines 8 times, or 15 after etcd's rate had fallen |
| Serial apply of 3 µs | **Missed** | 3.0 to 5.2 µs on busy cores. [serial-apply.md](serial-apply.md) and limit 1 have the designs |
| A write at 20 million keys costs 1.3 times one at 2 million | Not shown | Equal within the noise [without a cgroup or a storm](serial-apply.md#where-a-larger-index-costs-more), and 1.6 times in one pair |
| Disk writes of 3 times the log | **Missed** | About 3 before compaction begins, and up to 5 or more afterwards. [partitioned-values.md](partitioned-values.md) has the designs |
| Disk space of twice the retained data | Met under `fleet`, by calculation | 22 to 25 GB for 15 |
| One client's Put twice as fast as etcd's | **Missed** | 1.1 to 1.4 times. Round trips and the fsync dominate, and nothing was tried here |
| 2 million leases | Met | [two-million-leases.md](two-million-leases.md) |
| Other requests wait 100 ms for a large deletion | Met for Puts; some watches wait longer | [pending-deletions.md](pending-deletions.md) |
| The first key behind deleted ones | Met, except for the first read behind single deletes | 205 ms against 123, in [call-times-by-size.md](call-times-by-size.md) |
| A paused or replaced member catches up | Met with 2 million objects | Above |
