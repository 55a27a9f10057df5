# An own HTTP/2 server

**Problem.** grpc-go's server has no output priorities, grants stream credit whether or not there is memory, and cannot reset one stream for us. So
[large reads expired the leases of their connection](lease-renewal-delays.md), and `server/rpc` injected frames, rewrote stream IDs and parsed HPACK a second time.
This reverses the choice of [transport.md](transport.md).

**Decision.** Members serve gRPC with `server/http2` and `server/http2/grpccall` since 4b35786, and `server/rpc` keeps only the policy. The last commit with grpc-go's server is 0ed069c.

## Design

| Need | Mechanism | Rejected |
|---|---|---|
| No copy | A write is a vector of the callers' buffers. Only frame headers and buffers of up to 256 bytes are copied, next to each other, so small responses share a write | The Framer's write methods copy each payload |
| Priorities | Control frames, header blocks, then three classes of data, one frame of each stream in turn. A waiting class gets a frame after 128 KiB of higher ones | Strict priority: a busy watch would starve a list |
| Priorities have an effect | A write and `TCP_NOTSENT_LOWAT` share one limit. It starts at 16 KiB, doubles after a full write within 2 ms if the ledger agrees, and halves after one of 20 ms | A constant: 1 MiB delays a renewal by 2 s at 1 MB/s |
| Reordering | Responses use no dynamic HPACK table, so a block is encoded once for all connections, and can be dropped or overtaken | A table saves about 25 bytes a call |
| Credit is memory | A stream starts with a small constant window, whose input is charged on arrival. `ReadFull` grants exactly the caller's reserved buffer in addition | Changing the initial window, which some clients apply only to new streams. Reserving it: 16 KiB for each of two idle streams would double a client's charge |
| Connection window | Starts at 64 KiB. It doubles if a round trip used half, and the rate rose by a fifth. The ping shares a window update's write | 4 MiB, with which HAProxy hung more often |
| Idle connections | One goroutine and one timer. Framers, read buffers and batches are pooled, and the writer exists only while there is output | A Framer for each connection keeps its largest payload |
| Floods | 256 frames in 250 ms, and 5 more for each request, nonempty DATA frame or response frame. Unread answers pause the reader. `FrameTimeout` ends incomplete frames | A limit for each type of frame |
| Opening and resetting streams | A reset stream stays reserved until its handler ends, so further ones are refused | Closing the connection: after a pause of the member, a client's timeouts look the same |

Input within the initial window that finds no memory preempts another call, or waits in the socket if it is a write. Otherwise its call is refused.
A blocked write holds a batch of 14 KiB and, with TLS, up to 32 KiB of records; `GetStatus` reports them for the rule that closes stalled sockets.

## Cost of the library

`go test -run '^$' -bench . ./internal/server/http2/grpccall`. Each server is a child process with the same handlers, and shares four cores with one grpc-go connection. Only the own server updates a ledger.
The machine's load average was 70 to 200 on 32 cores, and figures vary by half between series, so compare within a row. Server CPU, in alternating runs:

| Load | Own | grpc-go |
|---|---|---|
| Unary call of 100 bytes, 64 callers, µs | 17.5, 18.8, 21.3 | 40.2, 29.6, 41.8 |
| The same at the highest load | 23.6, 23.8, 24.4 | 55.5, 56.5, 56.5 |
| The same with TLS | 34.9, 30.6, 29.1 | 61.8, 54.9, 47.5 |
| 100 bytes, one caller | 111, 103, 132 | 206, 319, 277 |
| 7,000 bytes, 64 callers, stream window of 4 KiB | 93, 96, 72 | 89, 88, 80 |
| The same with a window of 16 KiB | 63, 79, 49 | |
| Cached GB, s | 0.52, 0.47, 0.43 | 0.52, 0.53, 0.56 |
| The same at the highest load | 0.68, 0.63, 0.53 | 0.71, 0.60, 0.54 |
| Cached GB with TLS, s | 0.88, 0.84, 0.85 | 1.02, 0.99, 1.01 |
| The same at the highest load | 1.31, 1.17, 1.03 | 1.39, 1.20, 0.98 |
| Idle connection, heap + stack, kB, one run | 4.3 + 4.5 | 9.6 + 10.6 |
| The same with mutual TLS | 7.9 + 4.3 | 90 + 10.9, without the savings of [idle-clients.md](idle-clients.md) |

- The targets of 0.45 and 0.8 s/GB are narrowly missed. The roofline is 0.35 for the socket, and 0.3 more for AES-GCM. TLS records are still copied once, to share a system call.
- A request above the stream window costs a round trip: 396 µs against grpc-go's 257 for one caller, in one run.
- The writer yields once before its first write if other streams are open. Without that, the second row was 34.1, 29.0 and 26.5.
- No gain above the noise at the highest load: joining each frame header with its payload before encryption (1.35, 1.17, 0.96), and writes of 256 KiB in place of 1 MiB (1.27, 1.18, 0.89).
- **Wrong guess.** 1.5 KiB seemed to cover a stream. With its context and timer it takes 1.9, and now reserves 2.5.

## Leases

The scenarios of `bench/renewals` ran against a mock of Put, Range and the lease calls on each server. The mock has no store, and is not in the tree. grpc-go had a window of 4 MiB, and none of `server/rpc`. Leases lost in each run:

| Scenario | Leases | Own, stream window of 4 KiB | Own, 16 KiB | grpc-go |
|---|---|---|---|---|
| `large-reads` | 5,000 | **0, 0, 0** | | 4,995 in all three |
| `steady-puts` | 500 | 0, 490, 0 | 500, 500, 477 | 500 |
| `steady-15kB` | 500 | 0, 488, 487 | 498, 498 | |
| Those two, with the backlog window | 500 | 0 in four runs | 0 in four runs | |
| `earlier-backlog` | 2 | 0 | | 0 |
| `timeouts-100kB` | 100 | 84 | | 85 |
| `timeouts-1MB` | 100 | 20 | | 9 |

**The bandwidth-delay product is not enough.** In the steady loads the connection window stopped at 2 to 8 MiB, which 3,000 callers exhaust. On the slow link it stayed at or below 256 KiB.
So the mock called `ExtendReceiveWindow(64 << 20)` once `GetStatus().ReceiveWindowBytes` reached 1,000,000, checked every 250 ms. That window completed 14 to 44% fewer Puts
in runs that had it from the start, so it is only for grpc-go connections with a renewal stream, and [pacing](input-pacing.md) has since replaced it.

**HAProxy 2.6.12**, with 4,000 leases and Puts of 7 kB, sends RST_STREAM on stream 0 around the pause. **Wrong guess:** ignoring that frame would spare the connection's other streams.

| Server | Runs that lost all leases |
|---|---|
| Own, closing the connection as the RFC says | 0 of 18 |
| Own, ignoring the frame | 6 of 15 |
| grpc-go | 1 of 19 |

The member hung in 11 of 12 such runs, and the mock on grpc-go rarely does. So this does not show that the small window cures the member.

## Conformance

`go test -tags h2spec -run H2spec ./internal/server/http2`, with h2spec 2.2.1 in `PATH`, passes 142 of 146 strict cases, without TLS.

| Deviation | Reason |
|---|---|
| generic 5/15, several table size updates | h2spec selects 4,096 bytes after it has acknowledged a limit of 1,024. It passes with a limit of 4,096 |
| 6.10/1, several CONTINUATION frames | Its header list exceeds the advertised 8 KiB. It passes with 16 KiB |
| 5.1/8 and 5.1/11, DATA on a closed stream | The frame is discarded, as RFC 9113 allows. Telling it from data that crossed a refusal needs state for each closed stream |

The differential tests give both servers the same handlers, and compare what a grpc-go client and a client of single frames observe. Known differences:

- A request with an unknown `grpc-encoding` fails at its first compressed message, and not at its headers.
- At its deadline a call gets its handler's status. It is reset only if data is still queued.
- A second `:authority`, or a `te` other than `trailers`, resets the stream. A few texts of refusals differ.

Five fuzz targets cover whole connections, header blocks, request headers, messages and status texts. Each ran for 20 minutes without a finding, all five on two shared cores:
`go test -tags invariants -fuzz NAME -fuzztime 20m -parallel 1`, with 0.5, 1.5, 2.3, 2.1 and 3.1 million inputs in that order. h2spec gave the same 142 of 146 at d9efc6c.

## Real clients and overload

| Check, at d9efc6c | Result |
|---|---|
| Debian's python3-etcd3 0.12.0 and npm `etcd3` 1.1.2: concurrent Puts, a watch of them, a range, renewals and a revoke. Directly, and through HAProxy 2.6.12 with `proto h2` | Every answer was right |
| `make kube-apiserver-test` with kube-apiserver 1.34, which runs with and without its watch cache, and moves from etcd | Passes. 1.37 was not run |
| The 32 scripts that reproduce earlier bugs of the transport, memory, watches and clients, which also use clientv3 and grpc-proxy | All hold. In two, the deletion that must outlast a lease's TTL of 3 s took only 0.2 and 1.2 s, so they show little |
| `levee-bench overload --case random --members 1 --memory-limit 128MiB --duration 30m --seed 4101`, just before ccf67ee's last rebase, on one shared core | Peak 77.6% of the budget, no wrong answer, 0 of 5,948 health checks failed, longest gap in service 5.0 s. **Invalid:** 154 calls in rounds 17 and 1000027 were not retryable |

**Open.** The calls that the report quotes are writes whose stream was reset with `INTERNAL_ERROR`, as [below](#stalled-streams). In round 17 their clients read 2,400 bytes/s with a window of 1,000 bytes.
In the other round, clients that read at once sent a Txn with a write and 121 ranges; whether those streams stalled or their handlers ended inside the message was not diagnosed.
A response that has sent no data could end with the trailers of `request timed out`. One that has would need padding. Neither was built.

## The member on both servers

0ed069c against 4b35786, with five members on 32 cores. The storms ran once each and were valid. `compare` ran 18 rows three times, and none was slower.

| Load | grpc-go | Own |
|---|---|---|
| `plain`: time, server CPU s/GB, write p99 | 76.2 s (1.4 cores were stolen), 1.26, 238 ms | 57.0 s, 1.12, 135 ms |
| `production`: time, server CPU s/GB without and with the background traffic | 152.5 s, 2.53, 7.63 | 147.8 s (1.1 cores stolen), 2.84, 6.65 |
| Server cores before those two storms | 7.8 and 9.8 | 5.9 and 7.7 |
| `get`: rate, and CPU of all members | 1, 129 µs | 1.24, 96 µs |
| `put` | 1, 185 µs | 1.07, 147 µs |
| Rates of `txn`, `watch-fan-out`, `lease-renew`, `list-stream` | 1 | 1.10, 1.13, 1.08, 1.23 |
| Idle connection, charge without and with TLS | 36 and 42 KiB | 32 and 38 KiB |

## Stalled streams

A stalled stream whose memory others need is reset with `REFUSED_STREAM`, the only code that grpc-go reports as `Unavailable`. That code lets a client repeat the call,
so a unary call that may have had an effect gets `INTERNAL_ERROR`. A write that the socket blocks keeps its buffers, so that case still closes the connection.

## Bursts of writes

A write without memory for its handler is accepted, and waits without a goroutine: 1.75 kB measured, against a charge of 20 KiB for a running one. Reads and renewals pass it.
Only when that queue is full too does the reader pause. At most 16 handlers of a connection start before their request, because they would take the memory of complete ones.

The table has the Puts that an idle member of 128 MiB refused, in one burst on one clientv3 connection.

| Version | Runs | 2,500 of 3 kB | 10,000 of 100 B | 1,000 of 30 kB | 2,000 of 17 kB | 1,000 of 100 kB |
|---|---|---|---|---|---|---|
| grpc-go, with replayed frames and a lowered window | 1 | 0 | 2,560 | 0 | 218 | 0 |
| The queue alone | 1 | 1,388 | 8,116 | 368 | 1,381 | 294 |
| And a stream limit, and a queued write charged 2.3 KiB in place of 4 | 2 | 0 | 0 | 232, 339 | 74, 120 | 0 |
| **And no body takes the queue's memory** | 3 | 0 | 0 | 0 | 0 | 0 |

- **Wrong guess.** The queue passed every burst test of the package, so it seemed sufficient. But with a connection window of 64 KiB, all HEADERS frames of a burst precede its data, and fill the queue with calls that cannot run.
- So a grpc-go client gets a `SETTINGS_MAX_CONCURRENT_STREAMS` of its running calls plus what the queue holds. The sweeper raises it too, because writes that wait for a lock could otherwise keep out the unlock.
- **Limits.** Other libraries get no limit, because gun fails a call at it. Nor does a burst that is the first traffic of its connection, and the limits of many connections add up.
  Those bursts are refused beyond the queue, which holds fewer calls than the replayed frames did.

## Small calls

One member on two cores and 256 clients on four others, with rows of 2 s, on a machine with a load average of about 45. Server CPU in µs, in three alternating runs:

| Change | Row | Before | After |
|---|---|---|---|
| A small unary response is queued under one lock, and its handler becomes the writer (c832dfb) | `get-one-client` | 201, 236, 160 | 218, 202, 210 |
| | `get` | 27.5, 36.1, 28.5 | 35.5, 33.8, 32.2 |
| | `put` | 54.1, 56.9, 44.9 | 45.6, 52.2, 37.2 |
| On top of that, handlers reuse goroutines (87fbc69) | `get` | 34.4, 38.8, 28.2 | 33.3, 30.7, 30.6 |
| | `lease-renew` | 32.4, 32.9, 20.2 | 21.0, 29.2, 27.2 |

Only `put` gained in every pair, and `get` lost as much, so both changes were removed. A quiet machine may decide otherwise.

The target of three times etcd's rate is missed. With the first change, the medians and worst runs were 1.88 (1.38) for `get`, 1.45 (0.93) for `watch-fan-out`, and 0.58 (0.37) for `lease-renew`.
In one profile of `get`, the transport's reader took 17% and its writer 12%, against 38% for the scan and the store. In one of `lease-renew`, they took 11% each,
against 42% for the leader's confirmation, with its batching, timers and channels. So even a reader and a writer without cost would not reach the target.

### Renewals

**Wrong guess.** The 42% above seemed to be the price of confirming the leader. They were batches of about one renewal: Go runs a woken goroutine next,
so the batcher made its leader call before any other runnable stream had submitted. A member that is its own quorum answers without waiting, so no queue formed.

`levee-bench compare --members 1 --data-sets 2000x256B --clients 256 --duration 3s --scale 0.2`, with the member on one core and the clients on another, at a load average of 60 to 100:

| Change | Row | Server CPU before, µs | After |
|---|---|---|---|
| The batcher yields before it collects | `lease-renew`, one run | 31.8 | 9.7 |
| A list in place of the unbuffered channel, and one timer in place of a context and a timer (with the next change) | `lease-renew` | 10.0, 9.9, 10.9 | 9.6, 8.8, 9.2 |
| The same yield before a shared read index. Removed | `get` | 24.2, 23.9, 28.0 | 25.4, 23.0, 24.3 |

The first two are d9efc6c. Against etcd 3.7.4 with `GOGC=400`:

| Row | Ratio of rates, median (worst) | Server CPU, µs: Levee, etcd |
|---|---|---|
| `lease-renew` before, one run | 0.25 | 32.8, 11.3 |
| `lease-renew`, three runs | 1.28 (0.87) | 9.1, 11.4 |
| `lease-renew-once`, three runs | 1.04 (0.97) | 31.6, 35.6 |
| `get`, one run | 2.20 | 28.2, 55.0 |
| `watch-fan-out`, one run | 2.11 | 20.2, 28.7 |

The target of 3 is still missed. For renewals it needs 3.8 µs, below the 5.7 µs of grpc-go with an empty handler. Of the remaining 9.1, the lease package and the leader call take 27%, sending 24%,
the reader 12%, decoding 10%, and the growth of each request's new stack 9%. In `get` and `lease-renew-once` the clients' core was the limit.
