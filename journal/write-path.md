# The write path: from two cores per member towards one

## The problem

Five members on one 32-core VM used 1.9 to 2.2 cores each for 15,000 writes/s and 8,000 watchers. Every core that they keep is missing in the
storm. On five machines, 60,000 writes/s overloaded the slowest member.

Profiles are from `perf record -g` on one follower, with each sample assigned to its goroutine. The "small model" is two members on an 8-core VM with
6,000 writes/s, 3,200 watchers and 500,000 objects. Each member then has the storm's RPCs and watchers, and 40% of its store work. Those VMs drift by 30%
within minutes, so I compared the parts of one profile with the RPC handlers, which no change touched.

The changes below, with those to the watch senders and the Writer's cache, brought that to 1.3 to 1.6 cores. The goal of one core was missed.

## The roofline

Each member receives 3,000 RPCs/s, applies 15,000 writes/s and sends about 2,000 watch responses/s. Millicores:

| Part | Limit, and its source | Before | After entry pacing |
|---|---|---|---|
| RPCs: reader, handler, writer | 135: 45 µs each in a saturated grpc-go server ([transport.md](transport.md)) | 620 | 530 |
| Go's scheduler and monitor thread | 45: one thread wakeup of 15 µs per RPC | 400 | 280 |
| Log and peers | 30: 100 rounds/s, which a p99 of 100 ms allows with ease, at 300 µs | 230 | 90 |
| Apply | 65: 4.3 µs per write with warm CPU caches ([apply.md](apply.md)) | 340 | 260 |
| Watches, with previous values | 70: 15 µs per response, 25 µs per value read | 250 | 200 |
| Index compaction, copier, reclamation, GC | 240: the rest of the store's 20 µs per write ([storage-layout.md](storage-layout.md)) | about 290 | about 250 |
| Sum | 585 | 2,130 | 1,610 |

The limits without a link are estimates. Both columns are one profile of 6 s at full scale, and the RPC row includes the system calls for watch responses. Background work
comes in bursts, so its row is from 30 s of one member with all 15,000 writes/s, plus each profile's GC. A merge of the value store adds 700 while it runs.

No row is slow for one reason. The same RPC costs 45 µs in a saturated server and 180 µs here, and a memtable insertion 3.3 µs at 60,000 writes/s and
7 µs at 15,000: a thread that has slept, on a core that ran another process, starts with cold caches. So the changes make fewer, larger steps.

## Pacing entries

The leader started a round as soon as the last one had committed: 660 to 990 rounds/s, each with an fsync, four messages and an apply step on every member.
A minimum interval had been tried and removed, because it slowed closed-loop clients ([consensus.md](consensus.md)).

| Interval, in the small model | Rounds/s | Cores per member | Write p50, p99 in ms |
|---|---|---|---|
| None | 990 | 1.6 | 2.7, 9.5 |
| 3 ms | 333 | 1.3 | 5.8, 11.3 |
| **5 ms** | 184 | 1.15 | 8.3, 14.9 |
| 8 ms | 118 | 1.05 to 1.1 | 11.5, 21.5 |

With five members at full scale, 5 ms gave 1.6 cores instead of 1.9, outside merges. The price is 5.5 ms at the median. In the storm itself rounds take
that long anyway, so the gain there is small.

The difficulty is to leave closed-loop clients alone.

| Rule | Verdict |
|---|---|
| Pace above a write rate, or in proportion to the batch | Caps 50 to 200 closed-loop clients at that rate. Not built |
| Alternate paced and unpaced periods, and compare the rates | Needs 100 ms per sample, and gives up part of the gain for good. Not built |
| **Pace while requests arrive in every quarter of the interval** | Chosen. Clients that wait for responses leave a quarter empty. If they are so busy that they do not, the delay does not idle them |

Only the leader's own clients are observed, so there is no new message, and a leader without clients does not pace. Nor does one with
fewer than 1,000 requests/s of its own: three members at 2,000 writes/s still use 1.1 cores each, and answer in 3 ms.

**Wrong guess: the trials are free.** They lasted 16 entries, with a backoff that doubled from 25 ms, and my model showed 3% over a minute. In a row of 4 s, 16 closed-loop clients got
0.90 of their earlier rate. A trial now ends after four entries if a quarter is empty, and the backoff quadruples from 0.1 to 6.4 s. The ratio is then 0.99 with 16 clients and 1.06
with 128 (three alternating runs against commit 7b72271). With 16 clients p99 is still 8.6 ms instead of 6.0.

## Two entries in flight

A request waits for the preceding round before its own begins, so I let the leader have two partly filled entries in flight ("Replicate two partly filled entries at once", 109a201).

| Measurement | Rate with two, relative to one |
|---|---|
| Consensus benchmark, 20 clients (three runs) | 1.2 to 1.75 |
| The same, 100 clients | 0.8 to 1.1 |
| Three whole servers on 8 cores, 32 and 512 clients (four runs) | 0.94, 0.99 |
| Five whole servers on 32 cores, 512 clients with watchers (one run) | 1.01, with 15% more CPU per write |

It was removed. In a whole server the round is a small part of a write's latency. Forwarding as soon as eight requests wait gained nothing either.

## Merges without liveness checks

After the load, a merge took 700 millicores, and 580 of them were index seeks that asked whether each record was live. The runs had 0.4% garbage. A merge now
samples 128 blocks of each input above 8 MiB, and copies a run with less than 1/16 garbage unchecked. The estimate passes to the output, so the garbage
is still collected once it adds up.

On one member, from 10 to 50 s after the load, merges took 189 millicores before the change (befc7e8) and 7 after it, in one run each. That overstates the gain, because
the second run had written 0.4 GB more when the window began. The profile's share, five sixths of such a merge, is the better figure.

## Overlapping lookups and execution

Five 8-core VMs, 2 million objects, 8,000 watchers, 61,500 writes/s offered by three `storm --endpoints` clients. Traffic goes through tunnels that use
the nodes' cores.

| Build | Acknowledged writes/s | Write p99 in the first 30 s |
|---|---|---|
| With entry pacing | 60,500, falling to 53,000 after 50 s; a second run fell to 43,000 to 55,000 | 200 to 500 ms, with refusals |
| Also 32 lookups in parallel instead of 8, the cheaper merges, and the overlap | about 60,700 over 80 s, with 1.1% refused | 80 to 160 ms |

I expected the CPUs to be full. They were a third idle, and apply used half a core. An execution trace showed that apply never waited for work: it spent the
other half waiting for the slowest lookup of each group of keys. An entry with more than 1,024 keys also looked up the rest one at a time. Now the keys of one
group of requests are looked up while the preceding group executes, and workers claim keys as they go. The three changes were not measured apart.

A result is stale if its key was written meanwhile. Such a key is in the Writer's cache, which wins, unless the cache has lost keys; then the whole group's
results are dropped. Removing that condition fails two tests.

With the packed level of the Writer's cache too (commit e3ba195), two runs at 60,300 offered writes/s acknowledged 60,200/s for 60 s. One had no failed write and a p99 of 167 ms, and
was verified. The other refused 217 writes in its first seconds, had a p99 of up to 782 ms, and was stopped by my time limit before its verification.

## Peak writes on one machine

`compare --rows put-watched --data-sets 2000000x3kB` gave 30,000 writes/s with five members on 32 cores, in one run while other jobs kept the machine 80% busy. That is under three
times the 10,200 to 11,800 writes/s that etcd reached in the storm's warm-up, and the goal was five. A write costs 369 µs in the five members and 137 µs in the client, so even
an idle machine would end at 63,000/s. With 512 closed-loop clients the latency binds first. Apply is the largest serial step, at 15 µs per write on every member: 5 for the memtable, 7 for
the cache and index lookups. The next idea is to look keys up when an entry is appended, during its fsync, and to answer a Put before its rows are in the memtable.

## Watch lag after the load

One early run had a watch lag p99 of 3 s in the warm-up. Of 15 later runs at 2 GiB, two had 358 and 848 ms with a write p99 below 60 ms, and the others 40 to 177 ms. I did not reproduce
a spike on purpose, so the cause is not proven. What I found, with one member on its own VM:

- The member makes 1,000 to 3,600 disk reads/s in the warm-up, most in the first seconds. Profiles put the small reads in the watchers' previous values.
- With the disk capped at 1,500 operations/s, watch lag p99 was 122 ms against a write p99 of 23 ms, which is the pattern of the spikes. A cap of 150 MiB/s delayed both alike: 94 and 76 ms.
- Wrong guess: the watchers of the heartbeat prefix cause it, because each key's first previous value is on disk. Without them the reads were about the same.

So the likely cause is the previous-value reads of five members, which queue behind their merges on one disk. Letting merges idle three times as long as they work lowered the lag to 76 and 77 ms under
the two caps (one run each). It was not kept: the runs stay unmerged for longer, and in one of the two pairs the following list took 4.0 s instead of 2.6.

## Restart

On the five VMs, each member was killed once with SIGKILL: one at the end of the load, and four under 15,000 writes/s. `/readyz`, which includes a linearizable read, answered after 2.4, 2.5, 3.4,
3.9 and 3.9 s. About 1.5 s of each passed before the new process started, while my script waited for the old one to disappear. The log and the store opened in 50 ms, and the rest was replay and
catch-up. Nothing needed a change.

## What did not pay

| Idea | Result |
|---|---|
| Fewer threads | In the paced small model, `GOMAXPROCS=3` lowers the scheduler from 2.2 to 1.4 times the handlers' CPU, about 0.09 core. With 2 it is 0.8 times, but background work then holds both threads: p99.9 rose from 24 to 97 ms. Changing the number at run time stops the world, for a gain only on an idle machine. Not built |
| Huge pages for Pebble's memory (`glibc.malloc.hugetlb=1`) | Apply 222 to 201 millicores in one run each, and no change in the total |
| Cheaper calls inside our RPC code | Reflection, reservations and contexts are together about 30 of 530 millicores. The rest is grpc-go and the kernel |

## What remains

RPCs and the wakeups that they cause are half of the path. A request wakes the polling thread, which wakes another to poll, and then passes through three
goroutines. An HTTP/2 server of our own would be the next step; [transport.md](transport.md) has the estimate, and why it was not built. In the store, the next step is
one index row for all recent versions of a hot key, which would remove most memtable insertions, compaction work and deletions.
