# Prior art: bounded-memory reads, watches and Raft logs

**Problem.** Three paths decide whether a member stays in its budget: large reads, watch fan-out and the log kept for slow
members. Before designing them we read how production stores handle each, and what failed for their users. This entry is that
reading, as it stood before any code; each section ends with what we concluded. The measurements that followed are in commit
984d3ef, and in [storage-layout.md](storage-layout.md), [transport.md](transport.md) and [list-scheduling.md](list-scheduling.md).

**Conclusions that turned out wrong.**
- Section 5 proposes a new node ID for an empty disk and accepts partial detection of rollbacks. Seven schedules on the real
  Raft library broke that protocol; [disk-recovery.md](disk-recovery.md) has the replacement.
- The workload arithmetic assumes that every write is 3 KB. In large Kubernetes clusters most writes are small heartbeats, so the
  default traffic has 80% of them, and the log grows by about 8 MB/s, not 45.
- Section 1 proposes to run few streams at a time. Lists that run together share their scans, so the admission limit is high (128),
  and the cache's eviction policy matters more than the limit.
- Section 4 suggests releasing memory when the transport frees a buffer. grpc-go loses that call when a stream is cancelled or a
  connection closes; [transport.md](transport.md) shows how the gaps are covered.

## Sources

Constants are defaults. **(inferred)** marks a conclusion drawn from the cited code or from arithmetic; nothing here was
measured locally. Issue threads were read in excerpt. A source is written as `prefix:path`:

| Prefix | Repository and version |
|---|---|
| `etcd`, `client`, `raft` | etcd-io/etcd `server/` v3.7.4, etcd-io/etcd `client/v3/` v3.7.4, etcd-io/raft v3.7.0 |
| `grpc`, `pebble` | grpc/grpc-go v1.85.0, cockroachdb/pebble v2.1.7 |
| `k8s`, `kep`, `site` | kubernetes/apiserver `pkg/`, kubernetes/enhancements `keps/`, etcd-io/website `content/en/` (mid-2026) |
| `crdb` | cockroachdb/cockroach; the files come from different releases, so a constant may have changed since |
| `tikv`, `consul`, `fdb` | tikv/tikv, hashicorp/consul, apple/foundationdb (2026) |
| `kine`, `kubebrain`, `xline`, `k8s-1m` | k3s-io/kine (August 2026), kubewharf/kubebrain, xline-kv/Xline, bchess/k8s-1m |

**Workload arithmetic (inferred).** 6 GB / 2 million objects = 3 KB each, so 15,000 writes/s = 45 MB/s. A 60 s watcher
stall is 2.7 GB of events, a 10 minute pause is 27 GB of log, and 5 minutes of MVCC history is 13.5 GB. Each of these,
and the live data, exceeds the 2 GB budget: all must reside on disk.

## 1. Large consistent range reads

| System | Mechanism | Source |
|---|---|---|
| etcd `Range` | The decoded keys, the encoded message and the send buffer coexist. Every page of a paginated list traverses the remaining index to compute `count`. | `kep:sig-etcd/5966-etcd-range-stream/README.md`, `etcd:storage/mvcc/index.go` |
| etcd 3.7 `RangeStream` | The first chunk fixes the revision. Each chunk is a separate short read transaction, so compaction surfaces as `ErrCompacted`. The chunk limit is a key count: it starts at 10 and doubles or halves when a chunk is outside 0.5x-2x of 1.5 MiB. There is no limit on concurrent streams. | `etcd:etcdserver/v3_server.go`, `etcd:embed/config.go` |
| `RangeStream` contract | Merging the chunks must equal the unary response. Only the last chunk has `header`, `count` and `more`. Custom sort orders and revision filters return `Unimplemented` (the KEP lists the filters as supported; the code rejects them). | same KEP, `etcd:etcdserver/api/v3rpc/key.go` |
| kube-apiserver | Uses `RangeStream` by default from 1.37; `Unimplemented` makes it fall back to pages of up to 10,000 keys. Its compaction interval is 5 minutes. | `k8s:storage/etcd3/store.go`, `k8s:features/kube_features.go`, `k8s:storage/storagebackend/config.go` |
| Kubernetes watch-list | A buffered list cost about 5x the etcd response in temporary memory; the streamed design targets about 2 MB per client. | `kep:sig-api-machinery/3157-watch-list/README.md` |
| FoundationDB | A range reply is limited to 80,000 bytes. A read version is valid for 5 s, so longer consistent scans fail. | `fdb:fdbclient/ClientKnobs.cpp`, `fdb:documentation/sphinx/source/known-limitations.rst` |
| TiKV, KubeBrain | Streamed scans use 128-row batches with an 8-slot channel (TiKV) and 300-key batches (KubeBrain). | `tikv:src/server/config.rs`, `kubebrain:pkg/backend/scanner/scanner.go` |
| Pebble | An open iterator retains memtables and files. A snapshot retains only old versions, but does observe a later `Excise` or `IngestAndExcise`. | `pebble:db.go` |

Known failure: about 100 concurrent lists of 300,000 pods exhausted etcd's memory (https://github.com/etcd-io/etcd/issues/12342).

**Design consequences**
- Implement the 3.7 `RangeStream` wire contract, but limit chunks by bytes: a count limit overshoots when large values follow small ones (inferred).
- Between chunks keep only (revision, next key). Hold no iterator or lock while blocked in a send. Validate the compaction revision against the same storage view that produced the chunk.
- 450 GB within one 5 minute compaction interval needs 1.5 GB/s. Below that rate, equal sharing makes all 300 lists fail together. Run few streams at a time, queue the others, and select the revision after admission (inferred).
- Unary `Range` and ranges inside `Txn` also need a byte reservation and a size limit. Make `count` a scan that reads no values.

## 2. Watch fan-out and slow consumers

| System | Buffering | Slow consumer | Source |
|---|---|---|---|
| etcd | 128 responses per stream, with no byte limit. `prev_kv` costs one read per event per watcher. | Never cancelled for lag. Its pending batch stays in memory and is retried every 10 ms. Every 100 ms, up to 512 lagging watchers are served by one scan from their oldest revision to the head, under the lock that writes need; each receives at most 1,000 revisions. | `etcd:storage/mvcc/watchable_store.go`, `etcd:storage/mvcc/watcher_group.go`, `etcd:etcdserver/api/v3rpc/watch.go` |
| kube-apiserver | Ring of 100 to 102,400 events, sized for 75 s. Channels of 10 to 1,000 events. One encoding is shared during dispatch. | Non-blocking sends come first. Blocked watchers share a wait budget (50 ms per second, 100 ms maximum), then are closed. | `k8s:storage/cacher/`: `cacher.go`, `cache_watcher.go`, `time_budget.go`, `watch_cache_history.go` |
| CockroachDB budget | Feeds may use 50% of the SQL memory pool, one feed 5% of that; system ranges have a separate 128 MB. An event is charged once and reference-counted. | A full 4,096-event queue blocks apply for up to 50 ms; then the feed closes and the client resumes with a catch-up scan. | `crdb:pkg/kv/kvserver/rangefeed/budget.go`, https://github.com/cockroachdb/cockroach/issues/73616 |
| CockroachDB buffered sender | One queue (8 x 4,096 events) and one goroutine per multiplexed stream. Catch-up scans bypass the queue and block on the stream; 16 run per store. | After overflow it rejects new events, sends what is queued, then returns a retryable error. | `crdb:pkg/kv/kvserver/rangefeed/buffered_sender.go`, setting `kv.rangefeed.concurrent_catchup_iterators` |
| TiKV CDC | 512 MB sink quota and 512 MB old-value cache. Catch-up: 6 concurrent scans, 128 MB/s. | Exceeding the quota returns a `Congested` error. | `tikv:src/config/mod.rs`, `tikv:components/cdc/src/channel.rs`, `errors.rs` |
| Consul | One linked list per topic; a subscriber is a pointer into it, so publishing does not iterate over subscribers. Initial snapshots are shared for 10 s. | The list has no limit: one stalled subscriber retains all later events. | `consul:agent/consul/stream/event_buffer.go`, `consul:agent/setup.go` |
| kine, KubeBrain | Channels of 100 and 10,000 batches. KubeBrain's history is a 200,000-event ring. | Unsubscribed asynchronously, so a later batch can be accepted after a dropped one (inferred). | `kine:pkg/broadcaster/broadcaster.go`, `kubebrain:pkg/backend/watcherhub.go`, `backend.go` |
| Xline, mem_etcd | Xline keeps pending batches as etcd does. mem_etcd has 10,000-slot channels behind an unbounded queue. | mem_etcd blocks its notifier on a full channel. | `xline:crates/xline/src/storage/kvwatcher.rs`, `k8s-1m:mem_etcd/src/store.rs` |

Known failures:
- One etcd watcher 500,000 revisions behind caused 1.3 s scans that blocked writes over 90% of the time (https://github.com/etcd-io/etcd/issues/22264).
- 20 etcd streams of 1 MB values used 14.9 GB (https://github.com/etcd-io/etcd/issues/16839). Caching catch-up events in 3.6 raised peak RSS from 1.13 to 2.96 GiB (https://github.com/etcd-io/etcd/issues/21355).
- Events were skipped when the compaction notice did not fit in a full channel (https://github.com/etcd-io/etcd/issues/17529).
- Progress notifications and events were sent out of order (https://github.com/etcd-io/etcd/issues/15220, https://github.com/k3s-io/kine/issues/731).
- Large reads starved a watch on the same TLS connection (https://github.com/etcd-io/etcd/issues/15402).
- CockroachDB omitted gRPC stream buffers and checkpoint events from its budgets, and one consumer could use the whole budget (https://github.com/cockroachdb/cockroach/issues/74219, https://github.com/cockroachdb/cockroach/issues/114190, https://github.com/cockroachdb/cockroach/issues/152505).

Constraints from existing clients (`client:watch.go` unless noted):
- **The Go client discards `cancel_reason` on an established watch** when `compact_revision` is 0. It closes the channel without an error and drops the responses it had buffered. The reason is visible only with a non-zero `compact_revision` (reported as `ErrCompacted`) or on a response that is both `created` and `canceled`.
- Ending the RPC with `Unavailable` or `Internal` makes the client resume every watch after its last received revision. Any other code fails all watches on that stream (`client:client.go`).
- The client's buffer is unbounded, so an application that stops reading applies no backpressure. Slow-watcher tests need a raw gRPC stream or a stopped process.
- An event-less response moves the resume point to its header revision + 1. The client reassembles one fragmented response at a time, so fragments must not interleave with other responses on the stream.
- A revision must not be split across responses, except as fragments (`site:docs/v3.7/learning/api_guarantees.md`).
- kube-apiserver always requests `prev_kv` and fails the watch if an update or delete lacks it (`k8s:storage/etcd3/watcher.go`, `event.go`). Consistent cached reads request progress every 100 ms and time out after 3 s; it enables them according to the version in `Status` (`k8s:storage/cacher/progress/watch_progress.go`, `k8s:storage/cacher/watch_cache.go`, `k8s:storage/feature/feature_support_checker.go`).

**Design consequences**
- Keep one byte-limited ring of events, encoded once, with the previous value. A watcher is a revision cursor and cannot prevent eviction from the ring.
- Serve older cursors from a revision-ordered disk index in byte-limited steps, with a concurrency limit and no lock shared with apply.
- Derive events, progress and cancellation from the same cursor on one ordered sender. Cancellation must not need free buffer space.
- Specify how the last delivered revision reaches an unmodified Go client; `cancel_reason` alone does not.

## 3. Raft log retention, snapshots and catch-up throttling

| System | Retention | Catch-up control | Source |
|---|---|---|---|
| etcd | Followers are served from an in-memory log of about 5,000 entries, regardless of their progress: 0.33 s at 15,000 writes/s. | Log compaction is suspended while a snapshot is in flight and for 30 s afterwards, with no byte limit. | `etcd:etcdserver/server.go` |
| CockroachDB | On disk. Never truncates past a recently active follower or a pending snapshot, nor while an active follower is being probed. An inactive follower is protected up to 16 MB per range. Only durably applied entries may be removed. | A proposal quota stops the leader from outpacing active followers. Messages are 32 KB, with at most 128 and 32 MB in flight; the byte limit reduced OOMs with overloaded disks. | `crdb:pkg/kv/kvserver/raft_log_queue.go`, `crdb:pkg/base/config.go` |
| TiKV | On disk. Every 3 s it truncates to the minimum matched index. Above a count limit or 3/4 of the region split size it removes at least half the log. The entry cache is separate: it ignores peers silent for about 30 s and is evicted under memory pressure. | Cache misses are read asynchronously (`LogTemporarilyUnavailable`). Snapshot I/O is limited to 100 MiB/s. | `tikv:components/raftstore/src/store/`: `fsm/peer.rs`, `config.rs`, `entry_storage.rs` |
| Consul | Snapshot after 16,384 writes; about 10,000 trailing entries. | If transfer plus restore outlasts the trailing entries, the follower installs snapshots indefinitely. | https://github.com/hashicorp/consul/issues/9609, https://github.com/hashicorp/consul/pull/6186 |
| FoundationDB | Log data stays until its consumer has made it durable, and spills to disk above 1.5 GB. | Spilling copies into a B-tree cut write bandwidth to 30% after 15 minutes and 5% after 60. The fix leaves data in the append-only file and indexes pointers. | `fdb:design/tlog-spilling.md.html` |

etcd met the snapshot loop with 5 GB snapshots taking 60-180 s (https://github.com/etcd-io/etcd/issues/4055), and Dgraph
with a fixed 120,000-entry limit (https://github.com/dgraph-io/dgraph/issues/9793).

**Design consequences**
- Separate retention (disk bytes, append-only segments, sparse index) from caching (a small, fixed memory limit).
- Retain to the slowest member until replay costs more than a snapshot. 6 GB equals 133 s of log, but a snapshot also contains uncompacted history, so compare actual sizes (inferred).
- Protect the snapshot's index until the follower is replicating from the log again, subject to a disk limit. Time out on lack of progress, not on total duration.
- Distribute the retention index to followers: any of them may become leader.
- Catch-up converges only above the write rate. A fixed 100 MiB/s against 45 MB/s needs 7.5 minutes for 27 GB (inferred). Make the limit adaptive.

## 4. Memory accounting and admission control

| System | Mechanism | Source |
|---|---|---|
| etcd | No memory accounting. Proposals are refused when commit leads apply by 5,000 entries. Requests are limited to 1.5 MiB, responses to 2 GiB, and streams are effectively unlimited. The key index is in memory. | `etcd:etcdserver/v3_server.go`, `etcd:embed/config.go`, `etcd:etcdserver/api/v3rpc/grpc.go`, `etcd:storage/mvcc/index.go` |
| API priority and fairness | Concurrency units (seats) per priority level, shuffle-sharded queues, rejection with 429 and `Retry-After`. A list costs one seat per estimated 100 KB, up to 100, or at most 1 MB when served from cache. A write is charged one seat per 10 watchers. | `k8s:util/flowcontrol/request/config.go`, `list_work_estimator.go`, `k8s:server/filters/priority-and-fairness.go`, `kep:sig-api-machinery/1040-priority-and-fairness/README.md` |
| CockroachDB monitors | A tree of byte accounts; growth can be refused and closing an account releases all of it. Children reserve in blocks to reduce lock contention. The SQL pool is 25% of RAM. | `crdb:pkg/util/mon/bytes_usage.go` |
| CockroachDB replication admission | Byte tokens per follower stream (16 MiB regular, 8 MiB background) are deducted before proposing and returned when that store admits the write. Nothing blocks below Raft. The note's default throttles only background work. | `crdb:docs/tech-notes/replication_admission_control.md` |
| TiKV | The memory limit is 75% of RAM and the high-water mark 90% of that. Above it, appends are rejected if Raft messages, cached entries and unapplied entries exceed 20% of usage. | `tikv:src/config/mod.rs`, `tikv:src/server/config.rs`, `tikv:src/server/service/kv.rs` |
| FoundationDB ratekeeper | Lowers the transaction rate gradually as a queue nears its target: storage 1,000 MB (100 MB ramp; 750 MB for batch work; 1,500 MB hard limit), log 2,400 MB (400 MB ramp). It disregards the one slowest machine. | `fdb:fdbserver/core/ServerKnobs.cpp`, `fdb:fdbserver/ratekeeper/Ratekeeper.cpp` |

Memory that application counters miss:
- **gRPC send queue.** A message of any size is accepted while the stream's 64 KiB quota is positive, so a returned `Send` does not mean the bytes were released. 8,000 stalled streams hold at least 500 MiB (inferred; `grpc:internal/transport/flowcontrol.go`, `defaults.go`).
- **gRPC buffer pool.** The tiers are 256 B, 4 KiB, 16 KiB, 32 KiB and 1 MiB, so a 33 KiB message occupies 1 MiB (`grpc:mem/buffer_pool.go`).
- **gRPC connections.** Read and write buffers are 32 KiB each; the receive window can grow to 16 MiB (`grpc:clientconn.go`, `grpc:internal/transport/bdp_estimator.go`).
- **Pebble.** With cgo, manually managed memory comes from `calloc` and is outside `GOMEMLIMIT`. Memtables are charged against the block cache. A batch of half a memtable or more is retained whole until flushed (`pebble:internal/manual/manual_cgo.go`, `db.go`, `open.go`).

The Go client retries reads only on `Unavailable` (100 times, 25 ms apart) and never retries a write that reached a
server. etcd's "too many requests" is `ResourceExhausted`, which it does not retry (`client:retry.go`, `client:options.go`).

**Design consequences**
- Use one byte budget with separate reservations for Raft, apply, lease renewal, reads and watches, and a limit per consumer. Reserve before allocating; release when the transport frees the buffer.
- Charge connections, streams, watchers and queued requests too. Leave a margin for garbage collection and for socket and page-cache memory in the cgroup.
- Refuse writes only before proposing. A committed entry must apply identically on every member, in bounded memory.
- Throttle on the quorum's queues, so that one slow member cannot set the write rate. Refuse reads with `Unavailable`.

## 5. A member that returns with an empty or rolled-back disk

| System | Empty disk | Rolled-back disk | Source |
|---|---|---|---|
| etcd | With cluster state `new` it asks peers whether it has started before, and proceeds if none answers. With `existing` it takes over its old ID without that check. Operators are told to remove and re-add it. | Panics if the current leader recorded a higher matched index; otherwise it rejoins undetected. | `etcd:etcdserver/bootstrap.go`, `cluster_util.go`, `site:docs/v3.7/op-guide/runtime-configuration.md`, https://github.com/etcd-io/etcd/issues/13509 |
| CockroachDB | Must join as a new node. | Unsafe according to a maintainer; lost log writes cause a crash loop. | https://github.com/cockroachdb/docs/issues/269, https://github.com/cockroachdb/cockroach/issues/30260 |
| TiKV | The store ID is on disk; an empty disk is allocated a new one. | The identity check compares only the cluster ID, so it passes. | `tikv:src/server/raft_server.rs` |
| Consul | The node ID is stored in the data directory and regenerated unless configured. Autopilot's stabilization time is 10 s. | The ID is unchanged. | `consul:agent/nodeid.go`, `consul:agent/consul/config.go` |
| TigerBeetle | Reformatting can lose committed data. A separate `recover` command requires a healthy cluster. | Not covered by the document. | tigerbeetle/tigerbeetle `docs/operating/recovering.md` |

In the Raft library nothing prevents the vote: the check reads only local state, and **learners also grant votes**
(`raft:raft.go`). A member that lost acknowledged entries can help elect a leader that lacks them.

**Design consequences**
- Bind voter identity to a random incarnation ID stored on disk and in the membership record, and check it in the peer handshake. An empty disk joins as a learner under a new ID. Make bootstrap an explicit one-time action.
- Rollback preserves the incarnation ID. To detect it, peers must remember a counter for the member (start count, term, acknowledged index). Drop vote messages in the transport until that check passes. Document that detection is partial: it fails when no reachable peer has the later value (inferred).

## 6. go.etcd.io/raft/v3 v3.7.0: configuration and pitfalls

| Option (`raft:raft.go`) | Behaviour | etcd (`etcdserver/bootstrap.go`, `raft.go`) |
|---|---|---|
| `MaxSizePerMsg` | Bytes per append message. 0 means one entry per message. A single larger entry is still sent. | 1 MiB |
| `MaxInflightMsgs` | Unacknowledged append messages per follower. | 512, so up to 512 MiB per follower |
| `MaxInflightBytes` | Unacknowledged payload bytes per follower. 0 is unlimited; otherwise at least `MaxSizePerMsg`. Throughput is at most this value / acknowledgement latency. | unset |
| `MaxUncommittedEntriesSize` | 0 is unlimited. Leader only, payload bytes only. Released on **apply**, not commit, and zeroed on a term or role change. One proposal of any size passes when the counter is 0. Excess returns `ErrProposalDropped`. | unset |
| `MaxCommittedSizePerReady` | 0 means `MaxSizePerMsg`. With asynchronous writes it covers all unacknowledged apply messages, so a small value serializes apply. | unset |
| `AsyncStorageWrites` | Append and apply become ordered local messages that must not be dropped. An append's responses may be delivered only after fsync. Only locally durable entries are applied (`raft:rawnode.go`). | off |
| `CheckQuorum`, `PreVote`, `StepDownOnRemoval` | All default to off. | first on, second configurable, third off |
| `ReadOnlyOption` | `ReadOnlyLeaseBased` is unsafe under process pauses. Keep `ReadOnlySafe`. | `ReadOnlySafe` |

Storage and memory:
- `Storage.Entries`, `Term` and `Snapshot` run synchronously on the Raft goroutine. One acknowledgement triggers reads until that follower's window is full, so disk latency delays heartbeats. `Entries` may return fewer entries than requested, but at least one; errors other than `ErrCompacted` panic. There is no asynchronous read (`raft:raft.go`, `log.go`, `storage.go`).
- A follower's unpersisted entries have no limit other than the leader's window. `ReportUnreachable` resets that window, so the transport queue needs its own byte limit (`raft:log_unstable.go`, `raft:tracker/progress.go`).
- Before campaigning, a member reads all its committed but unapplied entries in search of configuration changes (`raft:raft.go`).
- Entries are `[]*Entry` with pointer fields; the size limits exclude this overhead (`raft:raftpb/raft.pb.go`).

Throughput:
- Every `MsgProp` broadcasts an append. Put many entries in one `MsgProp`, or many requests in one entry (`raft:raft.go`).
- `Node` rebuilds `Ready` on each loop iteration until it is consumed, which repeats storage reads. Prefer `RawNode` (`raft:node.go`).
- A forwarded proposal that the leader drops produces no reply; the client waits for its timeout. Forward in the application and set `DisableProposalForwarding` to return refusals (`raft:raft.go`).

ReadIndex (`raft:read_only.go`, `raft:raft.go`):
- Each request broadcasts heartbeats and joins an unbounded queue; a second unbounded queue holds requests until the leader commits in its term. Requests can be lost without notice. Batch reads, and attach a read only to a request issued after the read arrived (`etcd:etcdserver/read/read.go`).
- Reusing a request context on retry caused stale reads after process pauses (https://github.com/etcd-io/etcd/issues/20418, https://github.com/etcd-io/etcd/pull/21399). v3.7.0 confirms reads with an internal counter, but replies are still matched by the caller's context. Keep contexts unique across retries and restarts.
- A single voter replies with its commit index before committing in its term, and `MustSync` ignores commit-only changes. After a crash that index can precede acknowledged writes. Serve no read before an entry of the current term is applied (inferred; `raft:rawnode.go`).

Safety and liveness:
- `Progress.Match` never decreases under one leader term. A follower that lost entries panics on the next heartbeat; if the panic is suppressed, the leader still never resends at or below `Match`. Only a new election, or removal and re-addition, resets it (`raft:tracker/progress.go`, `raft:log.go`).
- A new leader sets every follower's `Match` to 0. Treat that as unknown when computing retention. Followers track no progress (`raft:raft.go`).
- `Config.Applied` above the stored commit index panics at startup. With separate log and state stores, raise the commit index during recovery (`raft:log.go`).
- Replication to a follower is paused during a snapshot; a failure must be passed to `ReportSnapshot`. `ErrSnapshotTemporarilyUnavailable` defers a snapshot. Send only metadata through Raft and stream the data separately (`raft:node.go`, `raft:storage.go`).
- With asynchronous writes, a leader whose disk is stalled keeps sending heartbeats but cannot apply. Detect this and transfer leadership (inferred).
- The applied index must be committed atomically with the data (etcd-io/etcd `Documentation/postmortems/v3.5-data-inconsistency.md`).

**Design consequences**
- Use `RawNode` with `AsyncStorageWrites`, `CheckQuorum`, `PreVote`, and all four byte limits derived from the budget.
- Keep terms and index bounds in memory, and prefetch log segments for lagging followers outside the Raft goroutine.

## 7. Published performance

The hardware, durability and value sizes differ; the rows are not comparable with each other or with a 2 GB member.

| System | Figure | Conditions | Source |
|---|---|---|---|
| etcd 3.2 | 50,104 writes/s at 20 ms; 141,578 linearizable and 185,758 serializable reads/s; one client: 1.6 ms write, 0.7 ms read | 3 members, 8 vCPU, SSD, 256 B values, 1,000 clients | `site:docs/v3.7/op-guide/performance.md` |
| etcd 3.6 | About 10% more throughput and at least 50% less memory than 3.5 | Averages | `site:blog/2025/announcing-etcd-3.6.md` |
| etcd watch | 2,061 MB/s to 10,000 streams in 1.8 GB; best case 2,257 MB/s to 1,000 streams in 1.4 GB | Overloaded: median latency above 4 s; 3 KB and 30 KB values; the best case uses a patched 1 s catch-up interval | https://github.com/etcd-io/etcd/issues/16839 |
| etcd watch memory | 17 KB per connection, 18 KB per stream, 350 B per watcher | Early v3 | `site:docs/v3.7/benchmarks/etcd-3-watch-memory-benchmark.md` |
| KubeBrain on TiKV | 28,797 inserts/s at p99 23 ms; etcd 3.4 reached 10,770 | 3 nodes, 512 B values, 300 clients | `kubebrain:docs/benchmark.md`, `docs/data/benchmark_insert.csv` |
| mem_etcd | About 100,000 writes/s with fsync, over 1 million without; one etcd member on NVMe: about 50,000 | Unreplicated, in memory, `c4d-standard-192-lssd`, 1 KB values | `k8s-1m:README.adoc` |
| FoundationDB | 8.2 million operations/s (90% reads); one core: 55,000 reads/s or 20,000 writes/s | 384 cores; values up to 100 B; per-core figures use the SSD engine | `fdb:documentation/sphinx/source/performance.rst` |
| EKS | 100,000 nodes, 20 GB database | Raft replaced by an internal journal; bbolt on tmpfs | Secondary, quoting AWS: https://reddit.jaspervandalum.nl/r/kubernetes/comments/1m10njb/eks_ultra_scale_clusters_100k_nodes/n3h152e/ |
| GKE | 130,000 nodes, 13,000 operations/s, over 1 million objects | Proprietary store on Spanner | Secondary, summarizing Google: https://quitemailingyourself.com/links/27238/view |

Xline's README gives only charts, for wide-area deployments (`xline:README.md`). The `RangeStream` KEP's design gives no
throughput figure, and none is recorded here for kine.

**Design consequences**
- 15,000 writes/s is below etcd's headline rate, but 45 MB/s is 3.5x that benchmark's value bytes per second (inferred).
- None of these results was obtained under a memory limit. Compare with etcd 3.7 on the same machine, with 3 KB values, and report peak cgroup memory and p99 write latency during the list storm.
