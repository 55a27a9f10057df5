# Pacing a client's requests so that its renewals stay timely

**Problem.** Puts that overload a clientv3 connection's link expired its leases, with Levee as with etcd. [No constant pair of windows](request-windows.md) prevented that for all sizes of values.

**Cause.** grpc-go's client has two queues, and a window only selects the one that grows.

| The connection's window is | What grows | Effect on renewals |
|---|---|---|
| Exhausted | The list of streams with data and credit. Each sends one frame in turn, with at most one message | One renewal for each round of all Puts |
| Large | The queue of headers, messages, window updates and cancellations. The writer sends one frame after each item | A renewal waits for the first frame of every earlier Put, canceled or not |

**Design** (`server/http2/input_pacer.go`). Requests wait in a third state: without stream credit. The server keeps their order.

1. *Start.* A client has caught up if its newest stream has sent data, and no read waits inside a message. Pacing starts after two samples of 250 ms with input in which that never held, if the connection has a renewal stream of grpc-go.
2. *Windows.* The initial stream window falls to 64 bytes, which tell the server each request's size. The connection's window grows so that it is not exhausted. Bidirectional calls keep their windows.
3. *Credit.* Waiting streams get one frame each in turn, each in its own WINDOW_UPDATE frame. Every item of the client's queue then enables at most the one frame that follows it, so no stream waits for a turn.
4. *Limit.* Credit in transit is at most the measured rate times 100 ms and two round trips, and at least the connection's window without pacing. A PING follows each quarter of it, and its answer returns that credit.
5. *Stop.* After eight samples in each of which no stream waited at some moment.

## Results

`go run ./internal/bench/renewals -scenario NAME`, with a member of 2 GiB. Up to 12 runs shared four cores. Runs that lost any lease; the last two columns are from [the earlier series](lease-renewal-delays.md):

| Scenario | Pacing | grpc-go's server with the backlog window | etcd 3.7.4 |
|---|---|---|---|
| `timeouts-12kB` | 0 of 10 | 10 of 10 | 10 of 10 |
| `timeouts-100kB` | 0 of 10 | 10 of 10 | 10 of 10 |
| `timeouts-1MB` | 0 of 10 | 10 of 10 | 10 of 10 |
| `earlier-backlog` | 0 of 10 | 0 of 10 | 3 of 10 |
| `steady-puts` | 0 of 5 | 0 of 4 | 0 of 1 |
| `steady-15kB` | 0 of 5 | 0 of 7 | 0 of 1 |
| `queued-puts` | 1 of 10 | 2 of 10 | 10 of 10 |
| `large-reads`, which output priorities fix | 0 of 10 | 10 of 10 | 10 of 10 |

Without pacing, a mock on the own server [lost 84 and 20 of 100 leases](http2-server.md) in the second and third row. With it, the mock lost none there. It lost all 50 in its one run of `queued-puts`, whose client shared its cores with two other loads and four fuzzers.
The member's one loss there also came with a busy machine: that run completed a tenth of the usual Puts.

**Cost.** One more round trip for each request during a backlog. In three alternating runs, `steady-puts` completed 232,000, 217,000 and 149,000 Puts, against 247,000, 192,000 and 259,000 with a window of 16 MiB and no pacing.
Pacing does not rescue the Puts: streams share the link equally, so over 90% of an overload's Puts still time out.

## Rejected without a measurement

- **Pacing every connection with a renewal stream.** It needs no trigger, but adds a round trip to each Put of a healthy client.
- **Counting credit until its data arrives.** One slow sender behind a proxy would hold the whole limit. A proxy answers a PING at once.
- **Granting a whole request at once.** The client would send several frames for one item of its queue, so its list of streams would grow again.
- **Stopping when no request is incomplete.** On a long path, pacing itself keeps some incomplete, so it [would never stop](bugs/own-timeouts-keep-window-low.md).

**Limits.** Headers have no flow control, so calls whose headers and first 64 bytes alone exceed the link still delay renewals. All runs used a link of 100 Mbit/s or loopback, without added delay.
