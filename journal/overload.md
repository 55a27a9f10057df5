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

## Refusals took the CPUs from the writes

`write-flood` kept 53 to 75% of the peak, because a refused call costs both sides nearly as much as a write, and its sender repeats it at once. At
512 MiB a member admits 960 writes, a third of a second of its share, so every longer stall also became refusals of the normal traffic.

| Option | Verdict |
|---|---|
| Delay the refusal in the handler | A waiting stream costs as much as an admitted one, so only a pool of them can wait, and the other senders still spin |
| `SETTINGS_MAX_CONCURRENT_STREAMS` | Per connection and static in grpc-go, and it counts watches too |
| Wait in the tap | grpc-go holds the transport's mutex there, which the ending streams need |
| **Do not read the next HEADERS frame** | Chosen. A waiting write costs its encoding in the socket, and `paused_input` pays for that |

The earlier objection was that a pause delays the connection's reads and pings. The reader now notes when each part of its input was
first seen, and no frame waits over 1 s. It does not pause while its own open calls need later frames. It waits for one of its own
calls to end, so the pool needs no queue.

| 3 members of 512 MiB, 8 cores, 30,000 senders, alternating | Before | After |
|---|---|---|
| Throughput, relative to the peak | 51%, 59% | 87%, 95% |
| Refused writes of the normal traffic, first run | 301 | 0 |

A later run on that machine kept 76%: other work had raised the peak from 27,000 to 34,000 writes/s, and the flood reached 26,000, so 30,000 senders
waited longer than the pause allows. On 32 cores the flood kept 105% in 2 GiB. It is scheduled at 3 times the peak, but its senders now block, so far less than that reaches the members.

## A member of 512 MiB that stopped serving reads

At full size, one member served no linearizable read for 60 s after `large-writes`. I suspected the leader's read-ahead, whose window is
1.3 MB in that budget. Wrong: in the reproductions every member's log grew at the same rate, and a follower that was paused for 30 s of large
values caught up in 8 s. The members that lagged, for 8 to 28 s after a case, were behind in *apply*. They were the two with the whole-prefix watchers.
Apply ran at about the write rate, so its backlog hardly shrank. The full 60 s did not recur. There were four causes:

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| The Writer's cache held 35,000 of the 100,000 heartbeat keys, and the index outgrew its cache as history accumulated | Block cache misses rose from 3,000/s to 20,000/s in 3 minutes, and lookups were 43% of the CPU time | A packed second level (a8562f1) | The main one; see its journal entry |
| Eight lookups at a time waited for a disk that answered in 1 ms | Most goroutine dumps had apply in `pread` | 32 | Not measured alone |
| The pacer did not see the backlog. It got one sample per backlog, and forgets in 0.5 s | It reported 0.05 to 0.44 s on members that were seconds behind | It also gets the age of the waiting sample | Only a unit test |
| One merge of 1.1 GB outlasted dozens of new runs of 7 MB, and their number throttled the writes | Up to 55 runs; a third of the writes were acknowledged | New runs are merged between the steps of a large merge | At most 32 runs in the next run's samples |

The last three did not suffice. With them and without the first, the 512 MiB run on an otherwise idle 32-core machine missed the latency limit in all
12 cases, and refused writes in 11. The same commit met every condition in 2 GiB.

With all four, the same run met the limit in 11 of 12 cases and recovered from each case within 0.4 s.
`large-range`, the first case, had one window of 537 ms while a member still had 27 to 35 runs from the load. `large-writes` kept only 66% (104% in a shorter run): the
runs reached 40, and the peak is measured before merges fall behind. Neither was profiled.

The nested merge first had a quarter of the read buffers, and waited for the disk. With full ones, the delay that a load of 1.5 million objects
suffered fell from 12.6 and 6.7 s to 1.8 and 3.0 s, summed over its writes. The throttle still starts at 24 runs, which the inputs of two
nested merges alone reach. Counting only the runs that wait was not tried.

Four list workers also occupied all four threads of such a member, so it now has eight. A run that switched between the two was confounded by the
growing index, so that gain is not established.

## Floods on a leader that is short of CPU time

All loads at their full size, against 3 members of 2 GiB on 8 cores, leave the leader 1.6 cores for 40,000 goroutines. Garbage collection takes 45% of that.
In 512 MiB the pools refuse most of the flood, and the same case passes.

| Change | Failed health checks of about 750 | Elections |
|---|---|---|
| None | 10, 5 | 1, 1 |
| Handshakes, refused readers and repeated HTTP requests pass through the run queue four at a time | 1 | 1 |
| Only one client request waits for the node's mutex. The ticker had been behind 500 | 1, 3 | 1, 3 |
| **Both** | 0, 0, 2 | 1, 1, 1 |
| Both, and connections that never completed a call yield like refused ones. Not kept | 1, 0 | 1, 3 |

Go has no priorities: a goroutine that returns from `fdatasync` joins the same queue as the flood's. One election was a handover for a "stalled" disk.
The elections remain open. With five members on 32 cores, the case had none. A heartbeat that does not depend on the run queue would need a thread outside the Go scheduler.

## Compares that blocked apply

A `Txn` may have 128 compares, and more when nested, and each walked its whole range in apply on every member. Evaluating them before the proposal and checking
only the later events in apply would be cheap for unchanged ranges, but needs a second implementation and history that compaction may remove. They have a
deterministic cost limit instead. It is checked between compares, so one range of any size still works, as it does for `DeleteRange`. A client that repeats such a `Txn` still slows every write.

## A test that was weakened

The test of stalled watch streams was lowered from 2,000 stalled streams to 1,500. That hid a real limit: by calculation about 1,650 emptied `watch_send`, and 2,290 were
admitted. The share now falls with the cube of the free fraction, and the test covers 2,300. Past what the pool holds, the monitor closes stalled connections, and their clients get no status.
[A later fix](bugs/loosened-checks.md#stalled-watchers-emptied-their-pool) changed the share again.
