# One response writer and one stall rule

**Problem.** Lists, watches, lease listings, backups and the connection sweep each decided for themselves that a client had stopped
reading. All measured the wall time since grpc-go last freed one of their buffers. That time also passes while the member is paused or short of CPU,
and while a stream waits behind the others of its connection: a client that read 200 pages at 10 Mbit/s was disconnected 22 times.
And nobody counted trailers. One connection that sent invalid Ranges and never read killed a member of 128 MiB in 2.8 s.

Unless stated otherwise, figures are single runs on an 8-core VM that also ran the clients.

## What is progress?

| Signal | Verdict |
|---|---|
| A buffer of the stream was freed | The old one. It has the faults above |
| The socket's peer accepted bytes | Misses a stream that is never read on a connection that is |
| Both, and the stream's flow-control window | Chosen. It tells "the client grants no window" from "it is not this stream's turn" |

grpc-go does not expose its windows. `rpc` already read the header of each incoming frame. It now reads the outgoing headers too, and the payloads of
`SETTINGS` and `WINDOW_UPDATE`, and mirrors the windows. The sweep is the clock: each counts as 250 ms however late it comes, so a pause of the member adds one interval.

A connection is closed when a stream has stalled for `--list-stall-timeout` and the connection holds memory of an exhausted pool. The ledger knows what each client holds, so
senders register nothing. The timeouts had been 30 s for lists and 1 s for watches. 5 s is a judgment, not a measurement.
Resetting only the stream would need frames injected in both directions, and was not tried.

The outgoing headers solved two more faults:

- **Trailers.** A stream stays charged until its last frame is written. A refused stream has no charge, so the reader stops while four refusals are unwritten.
  The flood above now stops after 201,407 calls, at 67 MiB of 2 GiB.
- **`Internal: unexpected EOF`.** At a deadline, the handler's trailers raced with grpc-go's `RST_STREAM`. After a truncated message the handler now ends with `runtime.Goexit`, which writes no status.
  None of 24,524 expiring Ranges ended as `Internal`.

## Stream pools without "standing"

The ledger lets a client hold what it leaves available. That is fair only if holders release: each takes half of the rest, so about 30 connections fill a pool and its express memory.

| Option | Verdict |
|---|---|
| Reserve a part for connections that have completed calls | The old rule. It excludes new clients |
| Prepay one call with each connection | 27 KiB more, so 12,000 clients no longer fit |
| A larger express part | Enough connections fill any size |
| **Preempt a call that has had no effect** | Chosen: first a withheld request, then the newest call of a connection that holds over twice as much |

The first version freed the preempted call's memory and tried again, and only small holders could preempt. `stream-flood` then had a write p99 of 8.5 s. A pool's limit falls when other pools grow, so it can be
far above that limit, and a delayed writer soon stops being a small holder. Moving the reservation to the requester, and letting anyone preempt a withheld request,
gave 90 ms. The two changes were not measured apart.

The ranking of calls first ran under the queue's mutex. With 3,386 flooding connections, 2,800 readers waited for that mutex, and another client went unserved for 29 s (on a shared machine). Ranking in the background gave 9.7 s.
Refused readers also skipped their low-priority queue when no memory was left for their unread input, so 1,500 were runnable. Receive buffers now bound that input, so they always queue: 4.8 s.

## Socket buffers

**Sending.** grpc-go's writer yields the processor while it holds its pooled 128 KiB buffer. By calculation, one event for 12,000 connections could take 1.5 GB. Its buffer is now 4 KiB, and `rpc` joins writes
that end inside a frame, because more must follow those. The batch and `TCP_NOTSENT_LOWAT` shrink as more connections send in bulk. The extra copy did not show: `get-large` ran at 0.996 of its earlier rate.

**Receiving.** The `random` overload case found 459 connections with 87 MiB of unread input in a budget of 128 MiB.

| Option | Verdict |
|---|---|
| Measure in the sweep, and close | The buffers fill between two sweeps |
| `TCP_WINDOW_CLAMP` alone | Not tried: the kernel's tuning overwrites it |
| Start at 16 KiB, let the kernel grow it, and shrink it on refusals | That round fell from 112% to 76% of the budget. It does not cover paused writers, which held 228 MiB in another round |
| **Start at 16 KiB, and grow fourfold within a shared limit** | Chosen. That other round: 77%. `put-large` ran at 1.18 of its earlier rate, and at 0.84 in the worst of three runs |

Then 2,016 blocked readers held 79 MiB of unaccounted read buffers. A connection now reads through 4 KiB until its socket's buffer has grown, which brought that to 0.

## Floods on 8 cores

Three members of 2 GiB, with 5,000 writes/s. The second VM was the slower one. The larger pools admit more of a flood, which then takes more CPU.

| | `stream-flood`: p99 of normal writes, ms (limit 250) | `all-loads`: failed health checks of about 500 |
|---|---|---|
| First VM, at several stages | 90, 261 | 0, 0, 1, 0, 0 |
| Second VM | 1,311 and 770 | 7 |
| The same, with the changes below | 234 and 545 | 0 and 1 |

Tiny and discarded frames now count toward a reader's yield, a renewal stream stops after 512 unsent bytes, busy connections do not wait for a ranking, and eight goroutines accept. They were not measured apart.
None of the eight runs of `all-loads` had an election.

Still open: those two misses. In round 0 of `random` with seed 53 in 512 MiB, `Alarm` calls kept `control_streams` full, and 32 of 172 health checks were refused ([since fixed](connection-floods.md#health-checks)).
I first suspected renewals, and gave them a pool of their own, which did not help that round.

## Wrong guesses

- `connection-flood` had a p99 of 7.6 s, and I suspected the member. The flood had used all 16,384 local ports of the machine, and `connect` spent the CPUs on searching. From 64 source addresses: 189 ms.
- A Txn without a deadline ended as `DeadlineExceeded`. I blamed window updates behind a paused reader, and stopped pausing such readers. But grpc-go answers that code itself when it finds a new
  stream's context canceled, and preemption had canceled it.
- In `all-loads`, the normal writes to the leader expired instead of being refused. Yielding after 64 refusals instead of 4 helped in only one of two runs, and was dropped. A reader now yields only if more input waits.
- Counting a reader's buffer as socket memory kept closed connections in the sweep, and so in the heap. Only the long runs of `random` showed it.
- The example's test provoked a refusal with 100 unread lists. They no longer exclude anyone, so it injects the error.
