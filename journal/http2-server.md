# An own HTTP/2 server

**Problem.** grpc-go's server has no output priorities, grants stream credit whether or not there is memory, and cannot reset one stream for us. So
[large reads expire the leases of their connection](lease-renewal-delays.md), and `server/rpc` injects frames, rewrites stream IDs and parses HPACK a second time.
This reverses the choice of [transport.md](transport.md).

**State.** `server/http2` and `server/http2/grpccall` are a tested library. No member uses them yet. The last section is the plan for that.

## Design

| Need | Mechanism | Rejected |
|---|---|---|
| No copy | A write is a vector of the callers' buffers. Only frame headers and buffers of up to 256 bytes are copied, next to each other, so small responses share a write | The Framer's write methods copy each payload |
| Priorities | Control frames, header blocks, then three classes of data, one frame of each stream in turn. A waiting class gets a frame after 128 KiB of higher ones | Strict priority: a busy watch would starve a list |
| Priorities have an effect | A write and `TCP_NOTSENT_LOWAT` share one limit. It starts at 16 KiB, doubles after a full write within 2 ms if the ledger agrees, and halves after one of 20 ms | A constant: 1 MiB delays a renewal by 2 s at 1 MB/s |
| Reordering | Responses use no dynamic HPACK table, so a block is encoded once for all connections, and can be dropped or overtaken | A table saves about 25 bytes a call |
| Credit is memory | A stream reserves a constant window. `ReadFull` grants exactly the caller's reserved buffer in addition | Changing the initial window, which some clients apply only to new streams |
| Connection window | Starts at 64 KiB. It doubles if a round trip used half, and the rate rose by a fifth. The ping shares a window update's write | 4 MiB, with which HAProxy hung more often |
| Idle connections | One goroutine and one timer. Framers, read buffers and batches are pooled, and the writer exists only while there is output | A Framer for each connection keeps its largest payload |
| Floods | 256 frames in 250 ms, and 5 more for each request, nonempty DATA frame or response frame. Unread answers pause the reader. `FrameTimeout` ends incomplete frames | A limit for each type of frame |
| Opening and resetting streams | A reset stream stays reserved until its handler ends, so further ones are refused | Closing the connection: after a pause of the member, a client's timeouts look the same |

Two things are not reserved in advance. A stream that a client opens before it has the server's settings may send 64 KiB, which is reserved on arrival, or else the
stream is reset. A blocked write holds a batch of 14 KiB and, with TLS, up to 32 KiB of records; `GetStatus` reports them for the rule that closes stalled sockets.

## Cost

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
in runs that had it from the start, so it is only for grpc-go connections with a renewal stream, and the library leaves the decision to its caller.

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

Five fuzz targets cover whole connections, header blocks, request headers, messages and status texts. Each ran for three minutes without a finding.

## Integration plan

`server/rpc` stays as the layer of policy, and keeps `Server`, `Method` and `Stream`, so `server/api` changes only to set priorities. Each step can be committed alone on a branch; the switch is steps 1 to 4.

1. **Connections.** Keep `accept.go`, `handshake.go`, `protocol_detection.go`, `probe_reserve.go`, `yield.go` and all code for HTTP calls. Where `dispatchConnection` hands a connection to grpc-go, call
   `http2.NewSocket(c.socket, c.prefix)`, `UseTLS(tlsConnection, c.socketWriter)` and `NewConnection`, and run `Serve` in a new goroutine, which lacks the handshake's stack.
   `UseTLS` calls `ReleaseMemory`: remove the other call, because a second one forgets the peer's chain. The connection's `http2.Memory` wraps the reservation made at accept. That must
   hold 12 KiB more until the client acknowledges the settings, and adds the kernel's, TLS's and the prepaid bytes. `Stop` calls `Drain`, and `resetConnection` calls `Close`.
   Options: `MaxBatchBytes` is `Plan.SocketBufferBytes`, `FrameTimeout` 10 s, `MaxStreamCount` 0, and the keepalive values as they are.
2. **Admission.** The `http2.Handler` replaces `admitStream`: `grpccall.NewCall`, look up the method, then `Accept` or `Refuse`. An unknown method needs grpc-go's `Unimplemented` texts.
   `streamMemory` becomes the stream's `http2.Memory`, and adds the handler's stack. `TryResize` runs under the transport's mutex, so preempt and wait in the Handler, and then call
   `Accept` again. Never call the transport while holding a mutex that `TryResize` or a callback takes. `TryResize(0)` replaces `releaseIfDrainedLocked`.
   A call that has no memory for a stack is accepted, and starts its goroutine when it gets some. That replaces `deferred_calls.go`. Keep of `pause.go` only what the burst tests still need: a Handler may block.
3. **`api.Stream`.**

   | Method | Implementation |
   |---|---|
   | `Receive` | `ReadMessageHeader`; reserve as `readMessage` does; `ReadMessageBody`; `GzipMessage`; decode. A body above the window must be reserved before it is read. The receive timeout calls `Interrupt`. Its rule for slow senders needs a count of received bytes, which `http2.Stream` does not export yet |
   | `Send`, `SendAll` | `ReservePiece`, `AppendMessagePrefix`, `WriteMessages` |
   | `WritePiece`, `WritePadding` | `WritePiece` with `http2.Data`. `isReusable` is always true, and can go. A piece takes about 200 bytes and 24 for each buffer |
   | `ReservePiece`, `TryReservePiece` | As now, with `GetQueuedBytes`. It omits the write in progress, so a stream can hold two unreserved pieces |
   | `ServeRequests`, `HasInput` | `Call.NotifyReadable`, `IsReadable` |
   | `KeepOpen`, `InterruptAfter` | `context.AfterFunc` |
   | `SelectEncoding` | `SelectEncoding(compress.Masked, compress.Gzip)` |
   | `WaitWritable` | `WaitQueuedAtMost` with `http2.WritableBytes` |
   | `HasSlowPath`, `NeedsPadding`, `MarkReadOnly`, identities, metrics | Stay in `server/rpc` |
   | The others | The method of the same name, of `Call` or `GetStream()` |

   A handler that ends inside a message closes its connection today, which clients retry as `Unavailable`. `Finish` resets the stream, which grpc-go reports as `Internal`. Keep padding and `TruncateMessage` where the code matters.
4. **Priorities and windows.** Add `Method.Priority`: `PriorityEvents` for Watch, and `PriorityBulk` for RangeStream and Snapshot. Other calls become bulk at a message above 16 KiB.
   LeaseKeepAlive calls `TryGrowWindow(64 << 10)`. **Keep the backlog window**, with the trigger measured above, in the sweeper. `stream_limit.go` calls `AdvertiseStreamLimit`.
   `StreamWindowBytes` can differ between connections: 16 KiB spares most Puts a round trip, and 4 KiB or less suits small budgets and many idle streams. Prepaid and idle streams must cover it.
5. **Stalls.** The sweeper reads `GetStatus` and `GetStallDuration`. `closing.go` resets a stream if `SocketStallDuration` is zero, and otherwise closes the connection, because a blocked write keeps its buffers.
   `receive_buffer.go` and `input_loss.go` observe each read. With TLS `ObserveSocketReads` still does that; plaintext needs the same hook in `Socket.Read`.
6. **Delete** `frame.go`, `frame_reader.go`, `frame_writer.go`, `control_queue.go`, `deferred_calls.go`, `header_memory.go`, `request_window.go`, `output_extension.go`, `stall.go`, `pending_input.go`,
   the gzip code of `encoding.go`, `limitUnsentBytes` and `writeToTransport`. First port their tests that describe what a client observes.
7. **Check** all scenarios of `bench/renewals`, with at least 12 runs of `haproxy`; `TestRenewalResponsesOvertakeTheReadsOfTheirConnection` and `TestBurstWaitsIfOpenStreamsIgnoreTheLoweredWindow` as ordinary tests;
   `TestFixedChargesMatchMeasuredMemory`; 20 minutes of each fuzz target; `levee-bench overload`, `compare` and the storms; and clients other than grpc-go and HAProxy, none of which has met this server.
   40,000 clients with mutual TLS, a watch and a lease would reserve about 1.5 GB with a window of 4 KiB, before kernel memory. To fit 2 GiB, they need a smaller window, and the 8 KiB of `ConnectionBytes` for an incomplete frame reserved on demand.
