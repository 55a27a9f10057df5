# Watches at scale: catch-up, large batches and 100,000 watchers

[watch-fan-out.md](watch-fan-out.md) has the first design, and [watch-history.md](watch-history.md) its successor. This entry has the limits that the first hit.
"VM" is one member and all clients on 8 cores, whose speed
varied by a factor of two within an hour, so compare only alternating runs. "Host" is 32 cores shared with compilers. Figures are single runs unless several
are given. All runs are `levee-bench storm --seed 1` at 15,000 writes/s, with these flags:

| Name | Flags, after `--members 1` |
|---|---|
| Together | `--objects 500000 --watchers 1600 --prefix-watchers 2 --controllers 60 --slow-controller-fraction 1 --slow-controller-rate 15MB --warm-up 3s` |
| Spread | `--objects 500000 --watchers 400 --prefix-watchers 0 --controllers 60 --slow-controller-fraction 1 --slow-controller-rate 3.5MB --min-range-fraction 0.6 --arrival-spread 10s --warm-up 3s --memory-limit 1500MiB` |
| Spread, with live watchers | The same, and `--objects 2000000 --object-size 750B --prefix-watchers 5 --slow-controller-rate 5MB --memory-limit 1GiB` |
| 60 current | `--objects 200000 --watchers 10 --prefix-watchers 0 --controllers 60 --slow-controller-fraction 0.05 --slow-controller-rate 6MB --warm-up 2s` |
| 600 current | `--objects 20000 --watchers 10 --prefix-watchers 0 --controllers 600 --heartbeat-fraction 0.98 --slow-controller-fraction 0.005 --slow-controller-rate 600kB --warm-up 2s` |

## The size of a message

Catch-up cost the server 1.6 CPU s/GB and clientv3 2.3. grpc-go's client clears 1 MiB for each message above 32 KiB, which was 14% of its time.

| Batch, "together" on the VM | 16 KiB | 32 KiB | 64 KiB | **256 KiB** | 1 MiB |
|---|---|---|---|---|---|
| Client CPU s/GB | 3.3 | 2.24 | 2.29 | 1.92 | 2.1 |
| Seconds from the last list until current | 10.8 | 4.6 | 4.6 | 3.9 | 4.7 |

**Wrong guess: that staying under 32 KiB would help.** A message passes through three goroutines of clientv3, which costs as much as clearing the buffer.

- A large batch is one buffer. A message in pieces needs less memory, but a client that stalls inside it depends on read-ahead to learn its revision.
- With a share of 1/512 of the free bytes, 256 KiB would need a pool of 128 MiB. The share is now 1/128 of the pool times the cube of its free fraction, and
  the pool 3% of the budget instead of 2%. About 40 streams get 256 KiB, and 3,000 can stall, against 1,650 before.
- Not built: encoded batches that the watchers of one range share. Collecting and copying a batch take 1.4 of about 9 µs per event on both sides, and controllers with different ranges would gain nothing.

## Catch-up that never ended

With lists that end up to 50 s apart, 120 s of history and a small page cache ("spread"), only 18 of 60 watches were current 97 s after the last list. Each read the
log alone, one value at a time. A private event costs about 20 µs: 5 each for the index, for scanning it and for the read, and 4 for the page cache. A shared one costs 3.
The earlier entry's estimate, that sharing could gain only 10%, holds only for watchers that start together on a cached log.

| Option | Verdict |
|---|---|
| Idle the readers more | Protects writes, and makes the catch-up longer still |
| A priority gate before each sender's own read | A waiting sender holds its send memory, and a read covers only 20 values |
| **One loader, lowest revision first, up to 1 MiB a load, with kernel read-ahead of the log** | Chosen: current 7.6 s after the last list, and 9.1 and 3.3 s with later versions |

Watchers merge only while the loader is the bottleneck, so it costs at most one core and a few outstanding megabytes. The price is that early finishers wait for late ones.
Reading the next block of events during a load took a lone watcher's 37 s of history from 0.7, 0.5 and 0.9 s to 0.6, 0.3 and 0.7 s.

| "Together", alternating | Seconds from the last list until current |
|---|---|
| Before | 7.9, 6.4 |
| The loader, 256 KiB, and a longer pause of the dispatcher (b786cd9) | 3.4, 4.3, 3.0 |
| And coalescing by stream, and one batch for each turn on a worker (5d9a955) | 4.5, 5.1, 3.9 |
| And a stream with full batches keeps its goroutine (494c26c; not alternating) | 5.3, 3.3, 4.2 |

In the full storm on the host, the last watch was current 2.4 s after the last list, against 4 to 18 s. The controllers then used 10 cores, 46% of them in protobuf decoding.

### The loader starved current watchers

A storm with gRPC's default client took 183 s, and its long-lived watchers lagged by 8 s. Two thirds of their events belong to the `prev_kv` watchers of the heartbeats,
which need 12,000 random reads of the log per second. Catch-up displaces the log from the page cache.

| Change | Lag p99, "spread, with live watchers" |
|---|---|
| Before | 54.5 s; the catch-up never ended, and 1.8% of the writes failed |
| The store prefetches a batch after its first slow read. A watcher that has been current bypasses the value loader and the pacer for 20 s | 10.4 s |
| **It also prefetches 1,024 events ahead, and a stream with full batches keeps its goroutine** | 0.44 s, with a write p99 of 0.46 s |

**Wrong guess: that priority was all it lacked.** It sent one batch for each wait on the disk and each turn on a worker, and the streams that caught up had made
the batches small. The two changes of each row were not measured apart. A first attempt at a reproduction, with more memory and half the keys, showed only 416 ms.

## Coalescing

A longer pause of the whole dispatcher (up to 50 ms, f7dd444) worked, but delayed quiet streams and progress requests as much as busy streams, and woke every sender
at once. Now the dispatcher steps every 10 ms, and only a stream that was woken recently waits. Its wait grows with the square root of the number of such streams.

| VM, 45,000 events/s; before and after alternate | Responses/s | Client cores | Server cores, with the writes |
|---|---|---|---|
| 60 current, before | 7,000 | 0.93, 1.00, 0.92 | 2.92, 3.00, 3.02 |
| 60 current, after | 1,300 | 0.42, 0.69, 0.54 | 2.71, 2.96, 3.08 |
| 600 current, before | 20,000 | 1.71, 1.68, 1.69 | 3.10, 3.07, 3.06 |
| 600 current, pause of 50 ms (not alternating) | 12,000 | 0.98, 1.22 | 2.79, 2.93 |
| 600 current, after | 6,000 | 0.91, 1.06, 1.09 | 2.79, 2.93, 2.96 |

Three of the six runs with 60 included some catch-up. Most runs with 600 were invalid in both versions, with latencies of 1 to 3 s on the saturated VM.
In profiles of the longer pause, senders and dispatcher fell from 0.19 to 0.10 cores with 60, and from 0.42 to 0.24 with 600.

## 100,000 watchers on 10,000 streams

**Memory.** An idle connection takes 20 KB, a watch stream took 20 KB, and a watch 350 bytes. The sender now exists only while it has work, which leaves 15 KB a stream.
Nearly all the rest is grpc-go's: four goroutines, HPACK tables and contexts. The charges stay at 26 and 24 KiB, since they also cover a blocked sender and unread input.

| Option for admitting them | Verdict |
|---|---|
| Larger shares of every budget | At 512 MiB, all overloads together already leave 83% of the Go memory limit live |
| Limits that follow measured memory | Connections cannot be taken back, so a flood would use the room that writes and lists need later |
| **Shares of the budget above 512 MiB** | Chosen. The monitor shrinks the scan cache when they are used |

**Collapse.** One member carried them all, until one list filled the scan cache. Garbage collection then took half the CPU, all 10,000 senders were runnable or blocked,
their stacks added 107 MB, and their reservations emptied the send pool, so healthy connections were closed. Up to half of the writes failed for a minute.

| Change | The same overload |
|---|---|
| Four workers run all senders | VM: 170,409 of 690,091 writes failed. 5,400 senders had left their workers to wait for reads |
| And at most 32 read, for each of two classes | VM: 12 of 644,773 failed. Host: none, with a write p99 of 203 ms |

Yielding a worker's processor every 16 rounds, every 128 or never made no measurable difference (two runs each).
When over 64 streams wait for old events, the loader reads up to 8 blocks before it wakes them. That took 100,000 one-key watchers from 10.1 to 6.3 s. Its first
version never ended if the cache held fewer than 8 blocks.

**Idle watchers are not free.** The garbage collector scans their connections: with 10,000 it took 0.51 cores instead of 0.08, and raised the write p99 from 19 to 164 ms on the VM.
The sweep of connections takes 0.10 cores, and the eviction monitor 0.03. The [totals](#totals) are at the end.

## Open

- One member with all 100,000 is valid under the writes alone. One list then raised the lag to 5.7 s. The member is at its 8 threads, and the watch cache does not shrink.
- With 100,000 watchers the lag p99 was about 1 s on one, three and five members. The suspects are the single client process and the dense watchers, whose last fix came after these runs.
- The next tenfold step, 100,000 connections, needs 3.5 GB with grpc-go. It takes read replicas, or an HTTP/2 server without goroutines for idle connections.
  A million lagging watchers would also have to be matched through the interval index, once per block, instead of searching each block themselves.

## Totals

`levee-bench storm --watchers 100000 --controllers 1` puts 100,000 watchers on 10,000 connections. One run each, with 2 GiB a member and all clients on one 32-core machine, recorded at commit d6396b3:

| Members | Streams and events/s of each | Cores of each | Highest memory | Write p99 | Lag p99 | Verdict |
|---|---|---|---|---|---|---|
| 5 | 2,000 and 17,000 | 2.0 to 2.4 | 61% | 86 ms | 1.1 s | Valid |
| 5, with two cut off (`--fault partition`) | 2,000 before the fault | 1.6 to 1.8 | 60% | | | Valid |
| 3 | 3,300 and 30,000 | 2.6 | | 26 ms | 0.9 s | Valid |
| 3, with the leader killed (`--fault kill-leader`) | 5,000 | 3.5 | 64% | | 0.7 s | Valid |
| 1 | 10,000 and 109,000 | 7.0 | 69% | 63 ms | 0.9 s | **Invalid:** these are for the writes alone, and the list raises the lag to 5.7 s |

The limits on latency and failed writes do not apply to a fault. Both three-member rows and the partition had `--compaction-interval 0`.
An idle watch that moves resumes at its last event, and must list again if that is compacted; `progress_notify` prevents this.

CPU follows the events and the connections, not the watches. One member at the reference write rate on an 8-core VM that also runs the clients, with
`--members 1 --prefix-watchers 0`, and `--heartbeat-fraction` from 1 to 0.9 to set the events (one run each):

| Watchers | Events/s | Cores for delivery | Garbage collection | Whole member |
|---|---|---|---|---|
| 10 | 0 | 0.01 | 0.08 | 2.6 |
| 20,000 | 760 | 0.1 | 0.22 | 2.9 |
| 100,000 | 3,700 | 0.3 | 0.51 | 3.4 |
| 100,000 | 23,000 | 1.1 | 0.53 | 3.9 |
| 100,000 | 41,000 | 1.2 | 0.56 | 3.9 |

Delivery is the senders, the dispatcher, and what gRPC's writers take beyond the first row. The last two runs saturated the VM, and missed the lag limit.
