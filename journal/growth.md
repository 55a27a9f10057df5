# Growth on one machine

Each dimension grew alone. The commands and the final figures are [at the end](#final-figures). Here, "the VM" is an
8-core AMD EPYC VM with one member that takes all 15,000 writes/s, and its clients. Its speed varied by up to a half from one run to the next.
There was one run each unless several figures are given.

## The first runs

| Run | Result |
|---|---|
| 20 million objects of 400 bytes, on the VM | 16% of the writes failed before any list |
| 512 MiB, five members | 67% of the storm's writes failed. The host withheld a third of the cores in that run |
| 3,000 controllers | Lists fell from 9 to 4.3 GB/s as controllers became current; 2,534 had listed after 620 s |
| Objects of 15 kB | All lists after 110 s, and no controller current after 170 s |

## Limit 1: index lookups in apply

A write needs its key's latest version. The Writer cached that in 250 bytes per key: 33,000 keys with 512 MiB against 100,000 heartbeat keys, and
133,000 with 2 GiB against the million that come with 20 million objects. A miss cost about 55 µs. A prefix seek positions every level whose filter has
the key, and a heartbeat key is in most. I first blamed the disk, but it served only 1,100 reads/s while the writes failed.

| Option | |
|---|---|
| A second row per key with only the latest version | Not built. It doubles the memtable insertions of every write |
| A block property on revisions, to search recent tables first | Not built. It does not help keys that are written every 80 s |
| Packed states with whole keys, about 90 bytes | Not built. 2 GiB would hold only about 500,000 keys |
| Packed states under a salted SHA-256 digest of 128 bits, about 40 bytes | Chosen: "Keep evicted states of the Writer's cache in packed form" (a8562f1) |

The cache grew from 9 to 15% of the index's memory, at the expense of Pebble's block cache. With that change alone reverted, on the VM:

| | Without | With |
|---|---|---|
| 512 MiB, 3 minutes of history, 20 controllers: failed writes | 200,002 of 1,093,906 | 12 of 748,477 |
| The same: storm time | 72 s | 50 s |
| 2 GiB, default history: storm time | 13.9, 14.0, 14.2 s | 12.9, 14.4, 14.0 s |

## Limit 2: merges

One merge of 8 GB took minutes, while new runs piled up to 39 and delayed every write. New runs now merge between its steps (a5e8e3d).
Nine tenths of that merge were liveness checks, which runs with little garbage now skip (befc7e8).

Merges also idle 15 times as long as they work while the CPUs limit lists, unless there are 16 runs (bd4eaa3). In alternating storms of 20 controllers on
the VM, that gave 12.9, 14.4 and 14.0 s, against 11.2, 15.4 and 15.6 s. The gain is about 8% in the two pairs with a large merge in the storm, where disk
writes fell from 104 to 30 MB/s, and smaller than the spread. With 512 MiB a member has over 16 runs after the load, so it gains nothing there.

## Limit 3: previous values with 512 MiB

With the writes repaired, the five-member storm took 96 s, and watch lag p99 was 8.3 s. A `prev_kv` watcher of the heartbeats needs 12,000 values a
second that are 8 s old on average, and neither the watch cache nor the page cache reaches that far back. On the VM, with 10,000 writes/s, five
prefix watchers and 20 controllers, each row adds one change:

| Change | Lag p50, p99 |
|---|---|
| None | 2.1 s, 3.4 s |
| After the first slow read of a batch, prefetch its other values (48a8bee) | 1.8 s, 2.9 s |
| Prefetch the leaves of a run too (3a10e09) | 0.76 s, 2.9 s |
| Read a batch in one call instead of eight parallel ones (58f865e) | 31 ms, 0.60 s |
| Charge small reads less of the read budget (522e694) | 43 ms, 0.37 s |

I guessed the disk's queue depth, and the first two changes did little. An execution trace showed 19 s of waiting in 3 s for the read budget, which
admitted two calls. I did not measure the third change without the first two.

**The VM's result did not carry over.** At 19e2b05 the five-member storm failed no write, but lag p99 was 18 s, and 120 controllers were not current after 150 s.
There is no profile of that run. Later commits give such a member eight threads (222f3de) and keep a delayed watcher ahead of catch-up (2eaf83f, 494c26c).
With them, the VM at the full write rate with 60 controllers and five prefix watchers was valid, at a lag p99 of 1.97 s. That leaves no margin.

## Limit 4: one event per response

With 3,000 controllers each gets 75 events/s on its own connection, so nothing was batched. After [coalescing by stream](watch-fan-out.md), lists
kept about 9 GB/s to the end. The member admits about 122 lists at a time, so the controllers finish in groups, and each list is short against the retention.

## Limit 5: events of large objects, which remains

At the default write mix, 15 kB objects make 3.4 GB/s of events for 300 controllers. The lists ended after 61 s, and then the profiled member sent 0.67 to 0.78 GB/s
against the 0.69 GB/s that its controllers needed to stay level. No controller was current after 220 s, and streams were evicted 436 times as too slow, although
the shortage was the machine's. Of the member's 2.7 cores, 0.6 were gRPC's writers, 0.6 the senders and 0.3 the value loader; the clients took 11 cores in all.

The member loaded one value for every two events that it sent. Fifteen controllers follow each prefix, so one in fifteen is possible: the value cache holds less than 2 s of
these events, and the watchers drift further apart. The next step is to make watchers that are ahead wait for those behind, as lists do.

At d6396b3, one member with 60 controllers on the VM finished in 175 s, but with a lag p99 of 12 s. With a fifth of the object writes it was valid, in 153 s on a slower VM.

## The steady state

Nothing had to change: physical compaction stayed within two compactions of 15 s, and finished five minutes of history within two minutes. The value store
follows a sawtooth of 10 to 20 minutes, because a run is rewritten only at a third of garbage.

With compaction every five minutes, the tenth storm took 86 s against 16 to 36 s for the others. The clients' CPU time per GB had also doubled, so I suspect the host, but did not confirm it.
The same run with 512 MiB and four threads failed a third of its writes in the first storm, on a VM whose load took half as long again as before, and I stopped it.

Two faults were the benchmark's. A warm-up as long as the retention kept only half that history. And the writer shuffled 20 million
objects after its start time, which made the first writes a second late.

## The next tenfold step, on paper

| Step | What would break | What it needs |
|---|---|---|
| 200 million objects | 10 million heartbeat keys miss the Writer's cache: 0.7 cores, and up to 12,000 reads/s in a 10 GB index. Pebble's table metadata grows outside any limit | A latest-version row with one block read per lookup, and larger tables |
| | A merge rewrites up to 260 GB, and needs that much free space | Runs split by key range |
| | A snapshot takes about 4 minutes at 10 Gbit/s | Nothing new: the log after it is about 2 GB |
| 30,000 controllers | 46 TB take 85 minutes at 9 GB/s, and 6,000 streams a member leave little for a failure | [Read replicas](../docs/internals/measurements.md#read-replicas): 20 at 25 Gbit/s send it in 12 minutes |
| Objects of 150 kB | 180 MB/s of log, 54 GB of history, and 34 GB/s of events | Fewer object writes. No cache of 2 GiB helps |
| 50 MiB | It is below the minimum of 128 MiB, and the pools admit a few hundred streams | Fewer clients |
| 50 minutes of history | A 5 GB index and 24 GB of log; lists step over ten times as many old rows | The versions of a hot key packed in one row |

## Final figures

Each row changes one dimension of `levee-bench storm`. All members and clients share a 32-core AMD EPYC machine. One run each, recorded at commit fad2767.

| Dimension | Flags | Storm time | Write p99, lag p99 | Highest memory | Verdict |
|---|---|---|---|---|---|
| 20 million objects | `--members 3 --objects 20000000 --prefixes 10 --object-size 700` | 71 s | 123, 131 ms | 70% | Valid |
| 3,000 controllers | `--controllers 3000 --heartbeat-fraction 0.98 --compaction-interval 5m` | 549 s | 79, 148 ms | 69% | Valid, and no list started again |
| Objects of 15 kB, up to 1 MiB | `--objects 400000 --object-size 15kB --object-size-skew 1.1` | Lists 61 s; no controller current after 220 s | 139, 918 ms | 66% | **Does not end** |
| 512 MiB | `--memory-limit 512MiB` | Lists 119 s; 180 controllers current after 150 s | 187 ms, 18 s | 73% | **Invalid** |

The first row has three members and smaller objects so that it fits the disk; its lists are still 1.5 GB. With 15 kB objects the controllers' events are 3.4 GB/s,
which is about all that the machine delivers. With 512 MiB no write fails, but watchers lag.

The figures below are for one member at the reference write rate, on an 8-core VM that also runs the clients (`--members 1 --watchers 1600 --prefix-watchers 2`).

| Budget, with `--controllers 60` | 512 MiB | 1 GiB | 2 GiB | 8 GiB |
|---|---|---|---|---|
| Storm time | 66 s, with five prefix watchers | 72 s | 36 s | 44 s |

More than 2 GiB does not shorten the storm. The 1 GiB figure is from a member limited to four threads.

An object takes 50 bytes of index, and its key and compressed value in the value store. With 20 million objects of 1 kB, that is 14 GB. After SIGKILL under load and with a
cold page cache, such a member was ready in 2.5 to 4.7 s (five restarts).

### Long runs

Both runs add `--controllers 20 --warm-up 5m --repeat-pause 150s`, and were valid. The figures omit the time before the first storm.

| Flags | Duration, history | Storm times | Write p99 between storms | Peak memory | Disk use, and its peak in a merge |
|---|---|---|---|---|---|
| `--repeats 7` | 25 minutes, 5 minutes | 16 to 25 s | 19 to 34 ms | 1,390 to 1,436 MiB | 7 to 9 GB, 11.4 GB |
| `--repeats 9 --compaction-interval 5m` | 33 minutes, 5 to 10 minutes | 16 to 36 s, and 86 s for the last | 26 to 72 ms | 1,371 to 1,425 MiB | 9 to 12 GB, 15.3 GB |
