# Watches in a storm: previous values, shared segments and coalescing

Storms are `levee-bench storm --members 1` with the flags given. The member and its clients shared four cores of a busy EPYC VM.
"Without" is the same commit with all three changes switched off, unless stated. Each load was chosen to depend on one of them.

## Previous values saturated the disk

Paginated, incompressible and 512 MiB storms had a watch lag of 2.5 to 18 s. A `prev_kv` watch of the heartbeats needs one random read of the log for each write: 12,000 a second, over about the last 40 s of the log.
Lists displace that from the page cache. In a reproduction with a disk of 3,000 operations/s, the lag rose to seconds, and the writes failed too.

**Wrong guess: the hops between sender and loader, or small batches.** With 15,000 heartbeat keys, 256 MiB and an unlimited disk, the lag p99 was 96 ms.

| Option | Result |
|---|---|
| Prefetch earlier, or add loaders | Not built. The number of reads stays |
| Find the value in the cached blocks, or in a ring of recent values | Not built. By calculation, 32 MB hold 8 s of heartbeats, and 37% of the reads still miss |
| **Keep a value until the next event of its key takes it** | Chosen. A value is a previous value only once, so the memory follows the keys, not the time |

The dispatcher keeps the values of up to 2 KiB that a `prev_kv` watch matches, and encodes the previous values that it finds. Eviction is random.

`--objects 1000000 --object-size 400B --heartbeat-size 600B --compression-ratio 1 --memory-limit 384MiB --watchers 400 --prefix-watchers 5 --controllers 20 --page-size 500 --write-rate 9000 --disk-rate 125MiB --disk-operations 3000`.
There are two pairs, with seeds 1 and 2. In the first, "without" was an earlier commit.

| | Storm, s | Failed writes | Write p99, ms | Lag p99, ms |
|---|---|---|---|---|
| Without | No list ended in 30, twice | 21%, 12% | Timeout, twice | 6,455, 12,321 |
| With | 19.5, 23.9 | 0, 0 | 277, 447 | 326, 627 |

**Cost.** Up to 64 MiB, and half of what clients leave, taken from the caches while such a watch exists: 43 MB in the first run.
**A miss.** The lag exceeds 500 ms in the second storm and in both warm-ups. The first event of each key, and every larger value, still needs a read.

## Shared segments

Each stream selected and copied its own batch. Sending a block's pages was [rejected](watch-history.md), because a stalled client would pin other ranges' events.
Now the first watcher of a range copies the events into a segment, with their offsets. Other watchers of that range send any slice of it, so they need not be at the same position.

`BenchmarkFanOut` has 15 streams, with 15 ranges or one, and includes the loads but no socket. CPU ns an event, three runs:

| Value | Encoding | Own copies | Shared |
|---|---|---|---|
| 300 bytes | None | 248, 194, 186 | 122, 101, 132 |
| 3 kB | None | 588, 597, 432 | 325, 341, 231 |
| 300 bytes | Masked | 474, 486, 493 | 159, 128, 134 |
| 3 kB | Masked | 681, 763, 594 | 297, 307, 266 |

The roofline is the socket, at 0.35 s/GB or 1,050 ns for 3 kB. With it, the gain is a sixth. One pair of storms with 60 controllers and 6,000 object writes/s showed none: 4.12 against 4.20 s for each listed GB, most of it for the writes.

**Cost.** An eighth of the watch cache. Every stream is charged for the whole of each segment that it sends. Different ranges share nothing, and batches under 8 KiB are still copied.
Live events are still compressed for each stream, because their segments can hold a single event.

## Coalescing beside lists

Below 4,000 revisions/s the member did not coalesce, so the watches of finished ranges took the CPU time for which the remaining lists waited. It now also coalesces while the scheduler limits bulk work by CPU.

`--objects 100000 --watchers 400 --prefix-watchers 0 --controllers 300 --small-ranges 4 --write-rate 1000 --heartbeat-fraction 0 --zipf-exponent 0`, three alternating pairs with different seeds:

| | Storm, s | Median controller, s | Events a response | Server s for each listed GB | Lag p50, ms |
|---|---|---|---|---|---|
| Without | 16.8, 17.8, 17.0 | 14.6, 16.1, 15.3 | 2.4, 2.3, 2.2 | 3.02, 3.07, 3.00 | 10, 11, 10 |
| With | 15.5, 15.9, 14.7 | 11.1, 14.7, 13.4 | 4.6, 5.1, 5.2 | 2.67, 2.72, 2.26 | 48, 57, 46 |

Batching only by the state of the output was not built. Live writes have priority, so they would queue, and batch, only after they had taken the lists' CPU time. The rate thresholds and the timer therefore remain.

## 100,000 watchers on one member

`--objects 100000 --watchers 100000 --prefix-watchers 2 --controllers 4 --write-rate 2000 --heartbeat-fraction 0.97` has 10,000 connections. One run was valid, at 43% of 2 GiB.
The four cores were saturated, half by the clients: write p99 688 ms, lag p99 1.36 s. A response held 1.2 events. Coalescing for up to 200 ms instead of 100 gave 1.3 and a lag p99 of 1.57 s, so it was not kept.

## Beside etcd

`compare --members 1 --scale 0.2 --data-sets 20000x3kB --duration 4s`, with the server on two cores and the clients on two others. Medians of three runs, and the worst:

| Row | Events/s, relative to etcd | p99 and etcd's, ms | Server µs an event, and etcd's | Client µs an event |
|---|---|---|---|---|
| `watch-fan-out` | 1.53 (1.13) | 18, 32 | 24, 44 | 25 |
| `watch-catch-up` | 1.78 (1.39) | 111, 198 | 22, 27 | 20 |

**A miss:** the target is 3 times etcd. Two client cores can decode at most 2.3 times etcd's fan-out, so this setup could not have shown it. The server's cost is only 1.9 times lower too.

## Open

- Catch-up still repeats its passes: 1.7 million index events for 0.35 million writes, with 40 controllers that finish at different times in 512 MiB. The loader took 9% of the member's CPU time, a third of that for the index.
  Fewer passes would make early controllers wait for later ones. That was not tried.
- The full `object-writes` storm was invalid just before these changes, and was not repeated.

## Two unmeasured leads on catch-up

A full `production` storm at 6e4f15d loaded 99.7 million events to send 14.4 million. Both leads come from reading the code.

- Catch-up has one loader for each priority, and `serveBlock` waits for every sender before it loads the next block.
- A block's metadata is evicted together with its values, so each generation's pass reads the index again.
