# Transport: grpc-go, driven at the level of bytes

**Problem.** A storm sends 450 GB, so the transport's CPU per byte sets the storm time. It also holds memory that no application
counter sees: 2,000 concurrent Puts of 1.5 MB took a default grpc-go server to 3.8 GiB, and one unary Range of 1.5 GB was an OOM kill.
The code and raw results of the experiments below are in commit 984d3ef (`experiments/transport`, `experiments/probes`).

## Options

| Option | List CPU s/GB | Put CPU, saturated | Verdict |
|---|---|---|---|
| grpc-go, `proto.Marshal` per stream | 1.22 | 45 µs | Cannot send a message in pieces, or reserve before reading |
| **grpc-go, pre-encoded bytes through its transport stream** | 0.6 | 45 µs | Chosen |
| gRPC framing on net/http | 0.90 | 95 µs | Cleanest API, 1.5 to 2.4 times the CPU |
| Own HTTP/2 server | 0.54 | 33 µs | 12 to 25% cheaper, as a lower bound without TLS or validation; an HTTP/2 stack to maintain |

The price of the choice: `ReadMessageHeader`, `Read` and `Write` of the transport stream are not public API, and a single stream
cannot be reset without closing its connection. They are confined to `internal/server/rpc`, whose tests pin each behavior.

A later profile of the whole storm put grpc-go's share at 1 core of a member's 2.75: 0.6 for 3,000 Puts/s with their wakeups, and 0.4 in its writer for
list bytes, which it copies into a write buffer. I estimated that a server on `x/net/http2`'s framer, writing shared buffers from the handler's goroutine, would save 0.5 to 0.7 cores.
That is more than the experiment's lower bound above suggests, and it was not measured. It was rejected again: flow control, keepalive and the defenses against floods of
frames would become ours to maintain.

## What the probes corrected

The first experiment's rules used only public API. Probes then showed that five of its eight rules did not hold:

| First rule | What the probe found | What Levee does |
|---|---|---|
| Admit before the handler decodes, reserving the maximum size | 2,000 Watch streams that each send 1.5 MB reach 2.1 to 2.4 GiB with `RecvMsg`, since an idle stream cannot reserve the maximum | Read the length, reserve it, read the body: 346 MiB |
| Large unary Range through lazily filled buffers | The fill runs on the connection's writer, and raised a Put's latency from 0.85 to 6.7 ms | A loop over `Write`: 1.5 GB in 24 MiB |
| Evict by closing the connection | A pending `RecvMsg` writes `Canceled` first, and the eviction text is lost | Cancel the tap context, then return the status: the client gets every written message and then the exact revision |
| Keep the default keepalive timeout | It becomes `TCP_USER_TIMEOUT`, which resets a stopped client after 20 s, before the eviction | A wrapped connection, on which grpc-go sets no timeout |
| Wait for `Free` | `mem.NewBuffer` never reports `Free` for 1 KiB or less, so a healthy watcher was evicted | An own marker buffer (below) |

## Decisions made while building it

- **Knowing when bytes have left.** Each `Write` appends an empty marker buffer with its own reference count, so its last `Free` means
  that the bytes before it were copied out, at any size. The experiment counted 227 to 3,270 lost `Free` calls and suggested finalizers.
  Reading the writer loop shows only two causes: the connection closed, or the piece arrived after its stream was dropped. The first is
  covered by the connection's `Close`. The transport cancels a stream's context before it drops the stream, so checking that context after
  `Write` covers the second. No finalizer is needed, and a test with 400 cancelled or disconnected streams finds every piece released once.
- **Wrapping the connection.** The experiment said to pass the bare `*net.TCPConn`, because a wrapper disables read buffer pooling
  (51 KiB against 20 KiB per idle connection). But a bare connection has no hook for `Close`, and cannot share its port with HTTP. grpc-go
  looks for a `ReadOnReady` method whose types are all public, so the wrapper implements it and keeps the pooling. The alternative, a
  `stats.Handler`, would add several allocations to every RPC. The wrapper later took over the buffering; see [overload.md](overload.md).
- **Socket memory is measured, not reserved.** Reserving a write buffer and a socket buffer per connection costs 256 KiB each, which is
  400 MB for 1,600 connections that mostly hold nothing. A sweep every 250 ms reads `SIOCOUTQ` of the connections that wrote, and closes the
  longest-stalled ones only if the sum passes 5% of the budget.
- **HTTP on the client port.** With TLS, the server prefers `http/1.1` in ALPN. gRPC clients offer only `h2`, so probes and scrapers arrive as
  HTTP/1.1 and the first three bytes tell the two apart. Serving gRPC through net/http instead costs twice the CPU.

## The first experiment

### Method

`experiments/transport/run.sh WORK_DIRECTORY BATCH...` runs the batches `list list_tuning range idle stall zero_window
user_timeout inbound inbound_limit put watch`. Raw output is in `results/`; `summarize.py` prints
medians and ranges. The server is a child process on loopback, and all clients share one other
process. CPU is user plus system time over 1 s, after 0.5 s of warmup. Values are 3,000 bytes.
Lists cycle through 512 MiB of records from random offsets. In CPU measurements, untouched
allocations (server 256 MiB, client 512 or 1,024 MiB) set the GC interval.

| `-transport` | Implementation |
|---|---|
| `grpc` | grpc-go's server with a CodecV2 that passes a `mem.BufferSlice` through |
| `servehttp` | `grpc.Server.ServeHTTP` on net/http |
| `nethttp` | gRPC framing written directly on net/http (h2c) |
| `framer` | Minimal HTTP/2 server: `writev` of shared buffers and 9-byte frame headers |

### 1. List fan-out

60 connections, 256 KiB messages, median of 3 runs. The raw client discards socket bytes.

| Server | Server CPU s/GB, clientv3 | GB/s, clientv3 | Server CPU s/GB, raw | GB/s, raw |
|---|---|---|---|---|
| grpc, `proto.Marshal` per stream, defaults | 1.22 | 7.8 | 0.84 | 21 |
| grpc, shared chunks, 32 KiB write buffer | 0.64 | 9.4 | 0.59 | 30 |
| grpc, shared chunks, 256 KiB write buffer | 0.61 | 9.7 | 0.51 | 35 |
| same, one shared buffer per record | 0.67 | 10.1 | 0.56 | 32 |
| same, chunk copied per stream | 0.79 | 9.2 | 0.58 | 29 |
| same, shared chunks, TLS | 1.02 | 7.6 | | |
| nethttp, shared chunks | 0.90 | 8.4 | 0.88 | 20 |
| framer, shared chunks | 0.54 | 9.9 | 0.47 | 41 |

A 16,385-byte DATA frame fails in the client with `http2: frame too large`.

| Message size, KiB | 32 | 64 | 128 | 256 | 512 | 1024 |
|---|---|---|---|---|---|---|
| Server CPU s/GB | 0.63 | 0.56 | 0.56 | 0.57 | 0.55 | 0.70 |
| clientv3 CPU s/GB | 1.51 | 1.61 | 1.58 | 1.57 | 1.41 | 1.74 |

| `WriteBufferSize`, KiB | 0 | 32 | 64 | 128 | 256 | 512 | 1024 |
|---|---|---|---|---|---|---|---|
| Server CPU s/GB | 1.01 | 0.64 | 0.66 | 0.59 | 0.57 | 0.56 | 0.61 |

Other settings, in server CPU s/GB: `SharedWriteBuffer(false)` 0.64 (true is now the default);
`TCP_NOTSENT_LOWAT` 16 KiB 0.71 and 128 KiB 0.68; `SO_SNDBUF` 128 KiB 0.62; `GOMAXPROCS=4` 0.53 at
7.0 GB/s. The combination of 64 KiB messages, a 64 KiB write buffer, `TCP_NOTSENT_LOWAT` 128 KiB
and a static window cost 0.91 (2 runs).

| Client | Client CPU s/GB | GB/s | 450 GB, extrapolated |
|---|---|---|---|
| clientv3, small heap, default GC settings | 2.67 | 4.8 | 94 s |
| clientv3, 1 GiB heap | 1.57 | 9.7 | 46 s (31 s if all 32 cores were used) |
| grpc-go without decoding | 0.54 | 28 | 16 s |
| raw socket | 0.25 | 35 | 13 s |

### 2. Unary Range of 1.5 GB in a 128 MiB cgroup

Records come from a file with a cold page cache. Anonymous memory was 5 to 6 MiB before the request.
The client checked the record count and the index stored at both ends of each value.

| Approach | Peak anonymous MiB | Server CPU s | Assessment |
|---|---|---|---|
| grpc, `proto.Marshal` | OOM kill | | |
| grpc, file-backed mmap | 8 | 2.3 | Public API, but the encoded response must exist in files, and `munmap` has no reliable trigger |
| grpc, lazily filled buffers | 9 | 2.0 | About 60 lines; embeds `mem.Buffer` and depends on undocumented call order |
| servehttp, mmap | 10 | 4.6 | Same constraints as above, twice the CPU |
| servehttp, lazily filled buffers | 12 | 3.8 | Same constraints as above, twice the CPU |
| nethttp, incremental writes | 10 | 4.4 | Cleanest: an ordinary write loop |
| framer, incremental writes | 9 | 2.4 | Clean, but requires maintaining an HTTP/2 server |

- Each response took 4 to 5.4 s. **The client peaked at 4.5 GiB**, so a storm cannot use unary Range.
- After a compaction in the middle of the body, truncation gives the client `Internal: unexpected
  EOF`. Padding to the declared length with an unknown protobuf field delivers the real
  `required revision has been compacted` error. The client must receive all of the padding.
- The lazy fill runs on the connection's writer goroutine. With a 10 ms delay per 4 MiB segment,
  the median Put latency on that connection was 6.7 ms, against 0.85 ms on framer.
- The length is known here because records have one size. A real store needs an index of encoded
  sizes or a first pass.

### 3. Memory outside application accounting

#### Idle, in KiB of Go heap plus stack (2,000 connections, 20,000 Watch streams)

| Server | Per connection | Per stream (2 goroutines) |
|---|---|---|
| grpc | 20 | 16 |
| grpc, wrapped `net.Conn` (disables read buffer pooling) | 51 | 16 |
| grpc, `SharedWriteBuffer(false)` | 52 | 16 |
| grpc, TLS | 58 | 16 |
| nethttp | 30 | 17 |
| framer | 15 | 8 |

The kernel charged another 1.8 KiB per connection. Resident anonymous memory per connection was
23 KiB for grpc and 48 KiB with TLS. 20,000 watchers with one connection each need about 0.8 GiB.

#### Per stalled client, in KiB (private 256 KiB messages, 256 KiB write buffer)

| Case | Heap | Socket send buffer |
|---|---|---|
| grpc, application stops calling `Recv` | 572 | 0 |
| grpc, TCP zero window | 773 | 3,800 |
| same, `TCP_NOTSENT_LOWAT` 16 KiB | 773 | 60 |
| same, `TCP_NOTSENT_LOWAT` 128 KiB | 771 | 132 |
| same, `SO_SNDBUF` 128 KiB | 773 | 238 |
| same, `TCP_NOTSENT_LOWAT` 128 KiB, 64 KiB messages and write buffer | 261 | 156 |
| nethttp, TCP zero window | 289 | 3,677 |
| framer, TCP zero window | 260 | 3,899 |

- **cgroup v1 does not charge socket buffers to `memory.limit_in_bytes`**: a server in a 160 MiB
  cgroup held 192 MiB of them. They appear in the separate `memory.kmem.tcp.usage_in_bytes`, and only
  if `memory.kmem.tcp.limit_in_bytes` is set. cgroup v2 was **not measured**; its documentation
  lists them as `sock` in `memory.stat`, which counts toward the limit.
- A plain `Close` left the 3,800 KiB allocated in the kernel. `SO_LINGER` 0 released it.
- With grpc-go's defaults, zero-window connections were closed after 21 s. With a wrapped
  `net.Conn`, which prevents grpc-go from setting `TCP_USER_TIMEOUT`, they were open after 28 s.
- **An unread clientv3 `WatchChan` applies no backpressure.** The client buffered 90,150 events
  (297 MiB) in 3 s, and the server never blocked. Tests of slow watchers need a raw gRPC stream
  or a paused process.

#### Aborting `SendMsg`, and calls to `Free`

| Event on grpc-go | Handlers return | Buffers not freed |
|---|---|---|
| Client cancels 100 stalled streams | yes | 0 |
| Client cancels 1,000 active streams | yes | **227** |
| Client closes 100 stalled connections | yes | **130** |
| Client closes 100 connections with 1,000 active streams | yes | **3,270** |
| Server cancels the tap context of 100 stalled streams | yes | 121, still queued (315 KiB per client) |
| Server then closes those connections | | **121** |

The bold counts were never freed, but all became unreachable and their finalizers ran. In
`internal/transport/controlbuf.go`, the writer does not free per-stream queues when it exits, and
`preprocessData` drops frames of removed streams without freeing them.

On nethttp (`SetWriteDeadline`) and framer, an abort released every buffer of a stream blocked on
HTTP/2 flow control. With a TCP zero window, their handlers stayed blocked until the connection
was closed.

#### 2,000 concurrent Puts of 1.5 MB

32 admission slots, 1 ms serialized commit, `GOGC=100`; about 80 MiB resident before the burst.
A warm connection has already sent three such Puts.

| Configuration | Peak resident MiB |
|---|---|
| grpc, admission after decoding (as in an interceptor) | 3,824 |
| grpc, before decoding, BDP windows, new connections | 673 |
| grpc, before decoding, BDP windows, warm connections | **4,152** |
| grpc, before decoding, static 64 KiB window, warm connections | 489 |
| same, 20 new connections with 100 streams each | 493 |
| same, 2,000 new connections, 8 slots, `GOGC=25` | 303 |
| grpc, static 16 KiB window (values below 65,535 are ignored) | 492 |
| grpc, refusal in the tap handler | 273; clientv3 returned all 1,711 refusals to the caller |
| nethttp, before decoding, default window | 4,183 |
| nethttp, before decoding, 16 KiB window | 521 |
| framer, before decoding, 16 KiB window | 382 |

grpc-go replenishes the connection window on receipt, so that window does not bound memory. The
tap handler runs on the connection's reader goroutine and must not block.

### 4. Small RPCs, in server CPU microseconds

Put of 3 KB, 64 connections, mean of 2 runs. The grpc rows use a static window.

| Server | Saturated | 15,000/s, `GOMAXPROCS=32` | 15,000/s, `GOMAXPROCS=4` |
|---|---|---|---|
| grpc | 45 (248,000/s) | 287 | 136 |
| grpc, 64 stream workers | 41 (268,000/s) | 278 | 139 |
| grpc, 1,024 stream workers | 44 (206,000/s) | 284 | 130 |
| nethttp | 95 (154,000/s) | 461 | 216 |
| framer | 33 (303,000/s) | 223 | 105 |

At 15,000/s, grpc cost 63 with `GOMAXPROCS=1` and 113 with 2 (one run each). The dependence on
`GOMAXPROCS` suggests that thread wakeups dominate at this rate on this virtual machine.

Watch event of 3 KB, 1,600 connections, saturated server with `GOMAXPROCS=4`, values of both runs:

| Encoding | grpc | nethttp | framer |
|---|---|---|---|
| 1 event per message, marshalled | 15, 19 | | |
| 1 event per message, shared | 13, 16 | 25, 30 | 15, 18 |
| 16 consecutive one-event messages, shared | 4.9, 5.1 | 21, 18 | |
| 8 events per message, marshalled | 4.1 | | |
| 8 events per message, shared | 3.9 | | |
| 16 events per message, marshalled | 7.3, 11 | | |
| 16 events per message, shared | 2.4, 3.0 | 7.0 | 2.1, 2.8 |

clientv3 spent 43 to 49 microseconds per unbatched event and 11 to 14 per event in batches of 16.
Marshalling 16 events (49 KB) cost more per event than marshalling 8. The probable cause is that
grpc-go's default buffer pool has no size class between 32 KiB and 1 MiB; this was not isolated.

### Failures and wrong assumptions

- Pausing socket reads was expected to fill the server's send buffer. On loopback the client's
  autotuned receive buffer usually absorbed the whole HTTP/2 window (`results/stall.txt`). The
  zero-window cases therefore force a 256 KiB `SO_RCVBUF` and 16 MiB windows, the BDP maximum.
- Message size and `WriteBufferSize` were expected to matter. Between 32 and 1,024 KiB the
  differences are about as large as the noise.
- Sharing encoded events was expected to dominate watch cost. Batching does.
- The first nethttp watch run called `Write` per event and cost 15 microseconds per event
  (`results/watch_unconcatenated.txt`). Concatenating a batch first reduced that to 7.
- One zero-window run used a 64 MiB cgroup, too small for its heap and dataset, and the server
  exited. It was repeated with 160 MiB.

### Caveats

- The machine is a 32-vCPU AMD EPYC KVM guest that ran other workloads. Repeated runs differ by up
  to 25% in CPU cost and 50% in throughput. Memory measurements are single runs.
- Loopback charges part of the receive path to the sender and has a 64 KiB MTU. On a network with
  latency, a static 64 KiB window adds a round trip to large Puts, and `TCP_NOTSENT_LOWAT` does not
  limit unacknowledged bytes.
- There is no storage, consensus or watch matching. One server process was measured, not five.
- framer omits validation, timeouts and TLS, so its cost is a lower bound.
- The combination of all recommended settings was not measured as one configuration.
