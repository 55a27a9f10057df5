# Operation speed: a yardstick against etcd, and its worst rows

## The problem

Every operation should be twice as fast as etcd's, and none slower. Only the storm had a benchmark. The few other figures came from
one-off programs, and no point read had been profiled in a whole member.

## The yardstick

`levee-bench compare` starts a cluster of each server in turn. It reuses the storm's loader, values, watchers, list client and history
verifier, so a point read is verified as a list of one key, and a lost compare-and-swap as a conflict.

| Choice | Reason |
|---|---|
| Closed loop | The rows ask for peak rates. The storm has the open-loop latencies. |
| 50 writes/s beside each read row | Without them the revision stands still, and Levee's count table and list blocks would answer from cache every time. |
| Reads before writes | After a timed write row the faster server has more history. |
| An unmeasured warm-up | The first row ran at 40,800 requests/s and an identical later one at 49,800: the heaps were still taking page faults. |
| 20 s of that warm-up | Five members copy and merge a load's values for about 15 s after it. On 32 cores, one client's reads then ran at 0.69 times etcd's rate and its writes at 0.67, with a p99 of 21 ms. That is a real cost of a bulk load, but not of those operations. |
| Empty gRPC handlers as a third side | They measure the limit that was only computed before, in the same run and with the same clients. |
| Clients on the members' machine | The same condition as the storm. It compresses every ratio, so each row also reports both sides' CPU time. |

All figures below are from 8-core AMD EPYC VMs with three members. **The VMs' speed drifts by 20% and more within a minute**: one
binary served 49,100 and 73,100 reads/s in two runs. The first attempt to measure a change by its rate gave 0.90 for a change that only
removes work. The client does the same work for each request in every run, so its CPU time measures the machine's speed. Server CPU
divided by client CPU repeats within about 3%, and the gains below use that quotient.

## The limit

Both servers use grpc-go, and clientv3 takes 60 to 75 µs of CPU for a small request. etcd takes about 90 µs for a serializable read. On
shared cores, a server that cost nothing would be (90 + 65) / 65 = 2.4 times as fast, and twice etcd's rate needs a server at 12 µs. In
Levee's profile of a linearizable read, the HTTP/2 reader is 22%, the writer 17% and the scheduler 9%: about 45 µs before any handler
runs. So with grpc-go the limit of small reads is about 1.4 times. Writes have more room, because etcd spends 290 µs on one.

One client measures wakeups. A serializable read, two messages between processes, takes 0.45 ms; the client alone uses 0.35 ms of CPU for
it. Each further message between members adds about 0.12 ms, and a write through a follower has four, and an fsync. etcd sends the same messages.

## First results, one run each

| Row | 20,000 x 256 B | 500,000 x 3 kB |
|---|---|---|
| Uniform point reads | 1.78 | 0.94 |
| Serializable point reads | 1.01 | 1.12 |
| Linearizable point reads | 1.11 | 1.17 |
| One client: read, write | 1.33, 1.52 | 1.01, 1.13 |
| Watch catch-up | 3.50 | 1.35, and 0.75 in a second run |
| Lease renewal on a new stream, on an open stream, grant | 1.39, 2.19, 1.96 | |

## Each change by itself

Each was compared with the commit before it, in three alternating runs unless stated.

| Change | Profile before | Gain |
|---|---|---|
| Grow the handler's stack once, at its entry | Stack copies were 14% of a read and 5% of a Put. A read grew twice, first inside the allocator below the protobuf decoder, and a copy costs time for each frame. | Server CPU: serializable read -10%, linearizable read -7%, Put -3%. The one remaining copy is 5%. |
| Raw system calls for small socket transfers (`socketio`) | With one client, waking the runtime's monitor thread was 6% of the samples, and the profile lacked a third of the process's CPU time. | Seven runs. Server CPU with one client: read -29%, Put -17%. Saturated: -4%. No measurable change in any rate or latency. |
| Cache single-key index lookups (`mvcc/read_cache.go`) | The lookup was 15%, mostly cache misses in the memtable's skip list. | Server CPU: serializable read -18%, linearizable read -12%, uniform reads of 20,000 keys -10%. It holds 27,000 keys in a 2 GiB member, so uniform reads of 500,000 mostly miss. |
| Consecutive lease IDs from a random start | The existence check of a random ID was 21% of a grant. | Server CPU -8%, rate +15%. |
| Prefetch previous values in watch catch-up | The members used 2.7 of 8 cores. A batch holds ten events of 6 kB, and the sender waited for the disk once for each batch. | 127,000 events/s against 91,400; the worst run was 108,000 and the old code's best 103,000. |
| Yield while a point read waits for the disk (`diskio.ReadYielding`) | Uniform reads of 6 GB ran at 0.66 times etcd's rate, at 21,500/s on a disk that allows 51,700, with a quarter of the cores idle. | 700,000 objects in 1 GiB: uniform reads 40,800/s against 28,500, and the worst run 37,400 against the old code's best 28,900. Skewed reads 55,000 against 42,900. |
| One index walk for a small list (`scan/retention.go`) | A list of more than about 50 keys walked the index to measure and again to send: 36% of a `keys_only` list. | Rate: 1,000 keys without values +46%, 100 small values +17%, sorted +12% |
| Recycle response buffers of up to 2 MiB | Allocation and collection were 19% of reading 512 KiB. | Server CPU -16%, rate +14% |
| Answer a stream's first renewal in the handler | Its channel and second goroutine were 12% of `KeepAliveOnce`. | Server CPU -10%, rate +3% |
| One system call for 128 KiB of TLS records (`socketio.TLSConn`) | Not profiled: crypto/tls makes a call for each 16 KiB. | Lists in a TLS storm of 31 GB: 1.07 server CPU s/GB against 1.15. The runs overlap, and so do their storm times. |

I first took the uniform reads for disk-bound, until a probe of the disk gave 2.4 times their rate. A goroutine in a blocking `pread`
keeps its processor until the runtime's monitor thread takes it away, which takes about as long as the read. So hardly more reads
were in flight than there are processors. `preadv2` with `RWF_NOWAIT` starts the load and returns, and `runtime.Gosched` lets the other
requests run meanwhile. An idle member returns from that at once, and pays one more system call for a miss.

With TLS, a full storm on 32 cores was valid: 67.6 s, write p99 135 ms, 1.03 server CPU s/GB for lists, one run. A member spent 14% in
AES-GCM and 10% in copies, and the controllers decrypt the same bytes. Shared blocks cannot be encrypted once, because each connection has its own key.

The read cache needs no lock and no message from apply. Each hash slot has the latest revision that changed any of its keys, which apply
stores before it publishes that revision. An entry answers a read if that revision is at most both the entry's and the read's. A collision
only causes a miss. Four mutations of that rule each fail a test.

The prefetch is advice to the kernel, so it cannot change an answer. Loading the values into the watch's value cache instead would have
needed its own memory, and goroutines that outlive a batch. Only a watcher that finds a previous value missing prefetches, so a group at
the same position does it once.

## What failed, and what was not built

- **Profile-guided optimization gained nothing.** With the merged profiles of all rows, the CPU quotient was 1.26 against 1.27 for reads
  and 1.64 against 1.58 for Puts. The time is in cache misses, system calls and wakeups. The first build took 4.4 CPU minutes.
- **Wrong guess: raw system calls would shorten one client's latency.** They save CPU on another core, not time on the request's path.
- **Fewer threads help one client and hurt everyone else.** `GOMAXPROCS=2` gave one client 1.23 times the reads and 1.25 times the writes,
  and `GOMAXPROCS=1` about 1.19, with peak writes down to 0.70 (one run each). That bounds what removing handoffs inside a member can gain.
  The storm needs the threads.
- **Filling the first log segment with zeros early.** A new cluster's log grows, so its fsync takes 0.50 ms where etcd's takes 0.41, and
  one client's Put on the leader is no faster than etcd's. Switching to a zeroed segment after 256 syncs gave medians of 1,340 against
  1,417 µs with three members, and 1,503 against 1,444 with five. Dropped.
- **A cache of hot values for point reads.** Reading the value is 19% of a skewed read, but half of that is first reads from disk. The
  estimated gain was 4% of the rate, for an eighth of the lists' cache. Not built.
- **The yardstick slowed its own fastest row.** On 32 cores `get-txn` ran at 0.72 times etcd's rate with a p99 of 442 ms. Every answer was
  appended to one slice under a mutex, and growing it stopped all requests. With chunks, the row run by itself gave 1.75 times and 29 ms.
  The other rows of the 32-core tables were measured before that change.
- **gRPC's stream workers** would keep their grown stacks, but each watch stream occupies one for good, so 800 streams leave none. Not built.
- **A follower's request as its own leadership acknowledgement** would save a linearizable read two of its messages, but only with three
  voters. Not built.

## What remains

| Row | Where the time goes | Next idea |
|---|---|---|
| Point reads, renewals on a new stream | grpc-go, about half of the server's CPU; then the client | An HTTP/2 server of our own for unary calls. The transport experiment (commit 984d3ef) measured 33 µs against 45. |
| Uniform reads of large values | Disk reads 12 to 19%, index lookup 16 to 20%. etcd has all of it in 20 GiB of memory. | Fewer level 0 files on an idle member |
| Reads at old revisions | The index lookup is 32%: a hot key is in every level 0 file, so no filter helps. | The same |
| One client | Messages between processes, and the fsync | At most 1.25 times more, as above |
| Small lists | Small values: reading them 21%, the index 18%, the read index round 13%. Large values: a 300 kB list loads a 1 MiB block, 31%. | Read a lone short list directly |
| Watch catch-up of large values | clientv3 needs 17 µs for each event, and the server 24, in a flat profile | None |
| Restart with little data | Not profiled. It varies from 0.2 to 0.8 s, presumably with the part of the last 10 s of peak writes that is replayed. | Flush the index by write count too |
