# Watches: a sender that never blocks, and one history reader

This replaces the senders, caches and loaders of [watch-fan-out.md](watch-fan-out.md) and [watch-scale.md](watch-scale.md). "Before" is 9b7248b. Figures are single
runs of one member and its clients on an 8-core VM, whose speed varied by about 20%, unless stated. "After" also has the new [ledger](memory-ledger.md) and
[scheduler](scheduler.md), so only the tables of options isolate a change. Storms are `levee-bench storm --members 1 --seed 1 --controllers 60 --watchers 1600
--prefix-watchers 2 --warm-up 3s`, with the flags given.

## The problems

| Symptom | Cause |
|---|---|
| Watchers that kept reading were evicted after a pause of the member, on a member short of CPU, and beside lists on their connection | The policy used the wall clock, and blamed the client whenever grpc-go's queue was full |
| With 50 new one-key watches a second on one stream, the slowest took 21 s. Alone it took 0.2 s | A stream had one load request, for its lowest revision, so each arrival displaced the others |
| `object-writes`: long-lived watchers lagged by 32 s | Catch-up bypassed the CPU limiter. The exact path to the lag was not isolated |
| Up to 64 readers each held about 300 KB that nothing reserved, and the caches could not shrink | Senders read the store themselves; the value cache was one fixed array |
| 54 methods on one type, five sentinel errors as control flow | A sender could block in five places, and had to leave its worker before each |

## The structure

**The sender never blocks.** It is a machine of six states, and each step either writes one piece or names what it waits for. The transport, a loader or a short-lived goroutine
wakes it. It reserves a piece before a command takes effect, so nothing is ever undone. The scripts in `internal/read/watch/testdata` print its states. An idle stream takes 966 bytes
here and no goroutine. A watch takes 700 bytes with a 42-byte key while it waits for a load, and is charged for that.

**One cache of blocks.** A block holds the metadata of consecutive events, and pages with the encoding of those that someone needs. Senders only copy from it. Loaders
do all reads, under the scheduler's workers, and a block stays pinned until the woken senders have had a turn. That replaces the loader's polling of its readers.

| Rejected by reasoning | Why |
|---|---|
| Send the cache's pages without a copy | Prefixes interleave, so a batch of 256 KiB would pin over 1 MiB, on a client's behalf. The copy is 0.24 of 1.3 CPU s/GB, and clientv3 spends 2 more |
| Encoded batches for each range | Controllers with different ranges would share nothing |
| Keep reusing an earlier event's value as a previous value | It needs a table by sequence. The old cache rarely hit: 622,000 values read against 646,000 now, in a storm at 512 MiB |
| The lists' sharing policy | Catch-up has one axis and one loader, so an order of requests is enough |

## The order of catch-up

**Wrong guess: a fixed rank for each watch** (6fdc248): its start revision plus what the loader had read before it arrived. Watches that start together merge, and arrivals cannot
starve anyone. It passed the simulation, in which every watcher reads all that it can between two loads. In a storm, a watcher that needed one more batch than the
leader fell out of the pass, and its rank never let it rejoin. Each then needed a pass of its own. Only a rank that follows the *current* position keeps a group together.

So watches form generations, and the lowest position of each is served first. The storm is `object-writes --objects 200000 --write-rate 8000 --slow-controller-fraction 1
--slow-controller-rate 5MB --min-range-fraction 0.5 --arrival-spread 10s --memory-limit 512MiB --disk-rate 125MiB --disk-operations 3000`. Its lists end after 40.6 s.

| Option | Storm time | Median controller | Lag p99 | Events read from the index |
|---|---|---|---|---|
| Before | 70.6 s | 64.9 s | 684 ms | 1.9 million |
| Fixed rank, four workers | 7 of 60 current after 80 s | | 315 ms | 9.6 million |
| Generations, oldest first, one worker (a7ac825) | 54.3, 56.9 s | 40.7, 44.8 s | 289, 221 ms | 1.3, 1.3 million |
| That, with four workers unless the scheduler limits the CPU or the disk | 63.5 s | 49.7 s | 453 ms | 1.5 million |
| That, without reading the next block ahead | 69.3 s | 50.7 s | 338 ms | 1.4 million |
| That, without `PrefetchValues` | 63.0 s | 50.2 s | 578 ms | 1.6 million |
| **Generations take turns, and sparse watches have their own** (ea37194) | 51.8 s | 46.6 s | 191 ms | 0.9 million |

Each "that" changes a7ac825 alone. The last row is within the noise of the third. It was chosen because an old generation that never ends would starve all later ones, and a watch with one missed event
would wait for a storm's pass. Tests cover both.

| 1,000 arrivals in 20 s, a million revisions: median and slowest | On one stream | On 1,000 streams | Alone |
|---|---|---|---|
| Before | 10.8 s, 21.2 s | 1.1 s, 2.3 s | 0.20 s |
| After | 0.12 s, 0.58 s | 0.11 s, 0.63 s | 0.38 s |

## Throughput

Prefix watches start at random revisions of 1.2 GB of history, and start again when they are current. The clients discard the events. Each column is 6 s; the runs alternate.

| Watches | 1 | 10 | 60 | 300 | 1,000 | 3,000 | 60 lists |
|---|---|---|---|---|---|---|---|
| GB/s, after | 0.49 | 2.16 | 3.41 | 3.40 | 3.30 | 3.17 | 4.34 |
| GB/s, before | 0.49 | 1.41 | 3.10 | 4.27 | 4.13 | 3.80 | 4.64 |
| GB/s, after | 0.56 | 2.21 | 3.42 | 3.63 | 3.49 | 2.92 | 4.35 |
| Became current, before | 19 | 59 | 123 | 6 | 5 | 8 | |
| Became current, after | 19, 22 | 82, 85 | 142, 145 | 27, 17 | 110, 34 | 97, 111 | |
| CPU s/GB, before | 3.03 | 2.09 | 1.29 | 1.04 | 1.10 | 1.22 | 0.95 |
| CPU s/GB, after (the worse run) | 3.19 | 1.59 | 1.28 | 1.35 | 1.33 | 1.49 | 1.06 |

From 300 watches on, the old order sent 15 to 30% more bytes, because it held everyone back for the newest arrival, and so almost nobody finished.

**A miss: a byte of catch-up costs 1.2 to 1.5 times a byte of a list.** With 3,000 watches, gRPC's writers took 50% of the member's CPU time, the copy into the send
buffer 18%, selecting the events 8% and the loader 8%. The next idea is to lay out a block's pages in key order, so that a batch pins little more than it sends, and to drop the copy.

## 100,000 watches of one key

A load that has no event in a block now moves on inside the loader, and its stream is not woken. That made the loader visit every waiting load for every block.

| `BenchmarkNarrowCatchUp`, 10,000 streams of 10 watches | Time |
|---|---|
| Before, as recorded in [watch-scale.md](watch-scale.md) | 6.3 s |
| Each load searches the sorted block | 26.5 s |
| A Bloom filter of the block's keys first | 15.6 s |
| **And queue entries that hold the position and the key's hash** | 4.4 s |

**Wrong guess: that the searches were the cost.** Most of it was one cache miss for each load in each of four passes over a slice of pointers.

## Coalescing

A busy member with 8 streams woke each every 20 ms, to save wakeups that cost next to nothing. The interval is now 0.5 ms for each stream with events, instead of 6 ms times
the square root of their number, and the dispatcher's step follows it. `levee-bench compare --members 1 --scale 0.2 --rows watch-fan-out`, medians of three runs:

| | Lag p99 | etcd's | Events/s, relative to etcd (worst run) | Server CPU an event |
|---|---|---|---|---|
| Before | 25.2 ms | 10.2 ms | 1.58 (1.53) | 17.7 µs |
| After | 8.8 ms | 11.3 ms | 1.49 (1.03) | 20.7 µs |

## Storms at 15,000 writes/s

| Flags | Before: storm time, write p99, lag p99 | After |
|---|---|---|
| `object-writes --objects 300000` | 83 s, 77 ms, 32 s; invalid | 62 s, 373 ms, 408 ms |
| `plain --objects 100000 --object-size 15kB --object-size-skew 1.1` | Nobody current after 200 s, 87 ms, 47 s; invalid | 49 s, 148 ms, 237 ms |
| `plain --memory-limit 512MiB` | 102 s, 153 ms, 164 ms | 128 s, 133 ms, 138 ms |

**A miss: at 512 MiB the last watch is current 20 s after the last list (two runs), against 10 s before.** Both versions read the index once. There is no profile. The suspect is the
loader's latency: a block has only about 700 events at that budget, each block takes up to four steps of the scheduler, and only one block is read ahead. The lag of 18 s
that five members once had at 512 MiB did not occur on one member, in either version.

At 8,000 writes/s neither version has a cliff, and `object-writes --objects 500000` took 22.6 s against 17.4 s before, of which the lists were 15.2 and 11.9 s.

The 436 evictions in [growth.md](growth.md) did not recur on one member, in either version. They match the first problem above: the machine was short of CPU, so grpc-go's queues were full.
`TestCPULimitedMemberEvictsNoWatcher` shows that fault before, and not after. Controllers that are themselves short of CPU for a minute are still evicted.

## Deleted

`roundsPerYield` had no measured gain. The two pools of reading senders, the second loader, the three read semaphores, the prefetch of previous values, the loader's polling
and its batches of eight blocks, and watch's own closing of connections have no job left.
