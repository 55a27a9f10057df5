# Overload: what the reservations missed

**Problem.** Each path had its own bound, and the storm ran inside the budget. Nobody had tried the bounds together, or with clients
that do not follow the protocol's happy path. `levee-bench overload` does both. Unless stated otherwise, the figures below are single
runs with 3 members of 512 MiB and all clients on one 8-core VM, at `--scale 0.2` (3,000 writes/s).

The first run passed every list and watch case with no change. The failures were all in front of the handlers:

| Case | First run | After the changes below |
|---|---|---|
| `stream-flood`: non-reclaimable memory | 86.6% | 68.6% |
| `stream-flood`: write p99 of the well-behaved client | refused (counts as 10 s) | 53 ms |
| `stream-flood`: failed health checks | 11 of 69 | 0 |
| `connection-flood`: failed health checks | 3 of 69 | 0 |
| `complex-txns`: write p99 of the well-behaved client | 3,064 ms | 31 ms |
| `large-writes`: the same | 999 ms | 80 ms |
| `all-loads`: non-reclaimable memory; failed health checks | 83.2%; 20 of 141 | 71.4%; 0 |

The changes to `rpc` landed together, so each one's gain is known only from the case that isolates it, and from its unit test.

## Data that a stream has received and not read

grpc-go accepts a 64 KiB window on every stream, whether or not the handler reads, and replenishes the connection's window on
receipt. A stream was charged 12 or 24 KiB. Frames of 1,025 bytes are worse: each takes a pooled buffer of 4 KiB, so a window holds
256 KiB. In the flood the leader had 61 MiB reserved, and 100 MiB more resident than before it.

| Option | Verdict |
|---|---|
| Reserve the window with each stream | 76 KiB a call is 6 times fewer calls, and still 4 times too little |
| A smaller window | grpc-go ignores values below 65,535 |
| Count in a custom `mem.BufferPool` | Frames up to 1 KiB bypass the pool, and buffers of dropped streams never return |
| Measure in the 250 ms sweep | On loopback the data arrives between two sweeps |
| Stop reading the connection when the pool is full | A request that holds a reservation then waits behind other streams' data |
| **Read the frame headers, and charge each DATA frame to its stream** | Chosen |

With `ReadBufferSize(0)`, grpc-go reads a frame only after it has handled the previous one. The connection now does the buffering,
with the same pooled buffer and the same number of copies, and so knows the stream ID in the tap and sees each DATA frame before it is
allocated. A frame that does not fit refuses its stream, and is renumbered to a stream that cannot exist, which grpc-go discards.
TLS connections also lose a 32 KiB read buffer.

Wrong guess: 1-byte frames were the suspect. grpc-go 1.85 compacts those, and allocates small frames at their size.

## Decoding

Two bytes encode an empty `RequestOp`, so a Txn of 1.5 MB decoded to 750,000 structs before validation refused it. A pass over the
wire format now counts nested messages and depth by the descriptor, before `proto.Unmarshal`. It is generic, so it also covers watch
filters and URL lists. Enforcing the Txn limit in that pass was rejected: valid nested Txns reach 4,096 operations.

## Small requests behind large ones

A pool never lets a reservation overtake the next in turn, so that a large one cannot starve. With one message pool per class, every
heartbeat therefore waited for a 4.5 MiB reservation. Worse, a client could announce a large request and hold that for 10 s
without sending it. Large requests now share their own pool. Small ones are read first and reserved afterwards, since they sit in the
window anyway. Clients that withhold large requests still delay other large requests.

## Many clients, each within its share

The old rule let a connection keep 32 streams in a nearly full pool. 384 connections with 16 streams each filled every pool.

| Option | Verdict |
|---|---|
| A smaller fixed share | Any share fails with enough connections |
| Dynamic threshold (a client may hold a fraction of what is free) | Fair only if holders release. The first 160 connections take everything |
| Preempt the oldest stream | The oldest are legitimate watches, lists and writes whose outcome would become unknown |
| **Reserve the last eighth for connections that complete calls** | Chosen, with the dynamic threshold inside that eighth |

Holding memory earns nothing, so the reserve cannot be taken by holding. One call in flight costs 8 completed ones, so that 3,000
restarted controllers, each with one finished `Get`, do not qualify with their lists. The price: a client that connects during a flood has no standing.

## Health checks in a connection flood

Probes use new connections. A fixed reserve was filled by silent ones. Closing its oldest connection fixed the flood alone, but
`all-loads` still lost 8 of 249 checks: the accept goroutine waited for a CPU, then accepted thousands of connections in one turn, and
evicted probes whose goroutines had not run yet. Now `TCP_DEFER_ACCEPT` keeps silent connections in the kernel, and the accept loop
peeks at the first bytes, so gRPC connections never enter the reserve. After that no check failed. With TLS the peek cannot tell them apart.

## All pools full at once

The Go side of the plan adds up to about 60% of the budget, under a Go memory limit of 54%. Smaller shares would waste memory in every
real workload, so the monitor handles the sum: above 80% of the limit in live memory it shrinks the scan cache, and above 92% it sheds. It used to
look only at resident memory, which the collector holds at the limit however little is garbage. It also ignored sockets: unread
`/metrics` responses held 49 MiB of them, because only gRPC connections had `TCP_NOTSENT_LOWAT`.

## A fix that caused OOM kills

Refusing a stream in the tap needs no goroutine, and looked like a free gain. With it, `all-loads` at 40 s ended in two OOM kills, and
`slow-disk` at 128 MiB in three; runs of 20 s had passed. The heap profile showed 238 MB under `operateHeaders`: after a tap error grpc-go never
cancels the stream's context, so each refusal of a call with a deadline kept 1 KB until that deadline. Shedding made it worse, by refusing
more. The handler refuses again, and the reader yields after four refusals so that their goroutines cannot pile up. The first regression
test passed on the broken code, because its calls had no deadline.

## Smaller findings

- Waiting lists closed the connections of evicted watchers, which hold none of their memory: 66 of 100 lost their status in `all-loads`. Now none does.
- Concurrent `Hash` calls each kept a step's keys and a value buffer. They now run one at a time. Found by reading.
- 256 silent connections stopped the peer port from accepting, and each could send a handshake of 1 MiB. Found by reading.
- clientv3 drops a watch's error if its caller does not take it within 250 ms. That hit 1 of 500 watchers that resumed at once on busy CPUs. The benchmark
  reads the status below clientv3 in that case, and counts it.
- A refused writer of 1.5 MB that encodes each retry takes more CPU than the server. The benchmark measured its own clients (64% of the peak) until it encoded once.

## Open

- **Throughput under `write-flood` misses 80%.** On 8 cores it is 75% with 6,000 senders, and 53% (512 MiB) or 73% (2 GiB) with 30,000. The clients share
  the CPUs, and a refused call costs both sides nearly as much as a write. With the leaking refusal in the tap, 6,000 senders reached 106%. A lower
  garbage collection rate in the client changed nothing. Pausing a connection's reader after refusals would move the queue to the client, but
  delays that connection's reads and pings, and lets requests expire in the queue. It was not built.
- **The one run at full size** (5 members of 512 MiB, 15,000 writes/s, a machine with other work and a load average of 47 at the start) held 73.2%, but missed
  the latency limit in 11 of 12 cases. p99 was 111 ms in the warm-up. A member's write pool admits 960 calls, a third of a second of its writes, so longer
  stalls became refusals. After `large-writes` one member served no linearizable read within 60 s, while the other four kept up. The cause is not known.
