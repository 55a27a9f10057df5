# What the code assumes of its libraries

Each row was read against the source of the pinned version. No mismatch was found in the four libraries below. One was found in
`crypto/tls`, whose read buffers the pause of writes had left out; see `bugs-found.md`. `cgroups.md` covers the kernel. After an
upgrade, read the named places again: the rows marked * rest on behavior that is not documented API.

## go.etcd.io/raft/v3 v3.7.0

| Assumption | Where | Verdict |
|---|---|---|
| * `Propose` copies the payload, so the entry buffer is reused | `raft.go`, `appendEntry` | Holds: `proto.Clone` |
| * `Storage.Entries` may omit the payload of the one entry that it returns for apply, and `MsgStorageApplyResp` may go beyond that entry | `log.go`, `nextCommittedEnts`, `acceptApplying`, `appliedTo` | Holds. Only the index and the size are used, and the size is clamped at zero. The entry used to have the last requested index, although the contract requires the first |
| * `ErrCompacted`, then `ErrSnapshotTemporarilyUnavailable`, sends nothing and changes no progress | `maybeSendAppend`, `maybeSendSnapshot` | Holds |
| Storage errors are compared by identity, and any other one panics | `log.go`, `term`, `slice` | Holds. `GetTerm` and the replication path return the bare sentinels. A read error during a campaign would panic; `canCampaign` requires cached entries |
| * A `MsgHeartbeatResp` without a context resumes replication, and confirms no read | `stepLeader` | Holds. It also sets `RecentActive`, so it is stepped only for a responsive member |
| A heartbeat's context must reach the follower and come back unchanged | `read_only.go` | Holds. It is a counter in this version, not the caller's context; `ReadState` still has the latter |
| A sole voter answers `ReadIndex` before an entry of its term commits | `stepLeader`, `MsgReadIndex` | True, and `startReadRound` waits for that entry |
| A second unapplied membership change silently becomes an empty entry | `stepLeader`, `MsgProp` | True, and `proposeChange` waits for `changeIndex` |
| A follower that is never ticked refuses votes until `MsgForgetLeader` | `Step`, `inLease`; `stepFollower` | Holds with `ReadOnlySafe` |
| Acknowledgements and vote responses wait for the append; `MsgVote` does not | `send` | True, and `drainReady` holds `MsgVote` back |
| * `ApplyConfChange` may remove and add a learner without a log entry, which resets its progress | `applyConfChange`, `switchToConfig` | Holds. It changes only the tracker, and a learner counts toward no quorum |
| A learner may step a follower's committed entries as its leader's `MsgApp` | `handleAppendEntries` | Holds. It checks only the log, and acknowledges the message's last index, or its own commit index. The leader of that term has both |

## github.com/cockroachdb/pebble/v2 v2.1.7

| Assumption | Where | Verdict |
|---|---|---|
| `OnlyReadGuaranteedDurable` shows a consistent state without the memtables | `options.go` | Holds, and is documented |
| Without a WAL, `Close` and `Checkpoint` do not flush | `db.go`, `checkpoint.go` | True. A checkpoint flushes first, and a start replays the log |
| `Iterator.Value` cannot fail. An error would read as a tombstone, and the next seek would clear it | `iterator.go`, `compaction.go`, `value_separation.go` | Holds only because the span policy disables value blocks and blob files are off. Use `ValueAndErr` if either changes |
| A seek clears the iterator's error | `iterator.go` | True. Every caller reads the error, or closes the iterator, after a failed step |
| A batch can be reset and reused after a commit, also a large one | `db.go`, `applyInternal` | Holds: a large batch gives up its buffer |
| * -1 disables read sampling and tombstone-density compactions | `iterator.go`, `compaction_picker.go` | Holds; 0 would select the defaults |
| The comparer is valid for unescaped keys | `CheckComparer` | Holds. It had no test; now `TestComparerMeetsPebblesContract` |

## google.golang.org/grpc v1.85.0

Members have since moved to [their own HTTP/2 server](http2-server.md), so none of these assumptions remains, nor the tap handle that blocked against its contract.
The files are in `internal/transport`, unless they are in `mem`.

| Assumption | Where | Verdict |
|---|---|---|
| * The tap handle runs on the reader goroutine, under the transport's mutex, and its context governs reads and writes | `http2_server.go`, `operateHeaders` | Holds |
| * No handler runs for a stream whose deadline has passed, and a refusal by the tap handle cancels nothing | `operateHeaders` | True; both are handled |
| * Without a read buffer, a frame is handled before the next is read. DATA of an unknown stream only counts for the connection's window | `HandleStreams`, `handleData` | Holds |
| * A buffered frame takes 4 KiB or 16 KiB above the pooling threshold | `mem/buffer_pool.go`, `newFramer` | Holds; frames are at most 16 KiB |
| * `Write` blocks only while 64 KiB are unsent, and the quota returns before the buffers are freed. The four watch workers depend on it | `flowcontrol.go`; `controlbuf.go`, `processData` | Holds |
| * An empty last buffer is freed after the data before it is copied out | `processData`; `mem`, `Reader.Discard` and `Close` | Holds |
| * Data that arrives after a stream was dropped is never freed, and the context ends first | `preprocessData`, `closeStream` | True; `Stream.Write` releases it |
| `TCP_USER_TIMEOUT` is set only on a `*net.TCPConn` | `internal/syscall` | Holds |

## go.etcd.io/etcd/client/v3 v3.7.4

| Assumption | Where | Verdict |
|---|---|---|
| A write that ends with Canceled or DeadlineExceeded is sent again | `retry_interceptor.go` | True; `convertError` returns neither |
| A write that ends with Unavailable is not, and a read is | `retry.go` | Holds, with the next row as the exception |
| * A write is sent again, up to 100 times, after Unavailable with the text "there is no connection available" | `retry.go`, `isSafeRetryMutableRPC` | Holds; `TestMemberWithAHungDiskRedirectsWritesWithoutProposingThem` depends on it |
| A watch resumes after Unavailable and Internal, except "no leader"; other codes reach the caller | `watch.go`, `run`; `isHaltErr` | Holds |
| A watch resumes after its last event, or after the header's revision if a response has no events | `serveSubstream` | True, so such a response is sent only to a watcher that has everything up to it |
| One buffer joins the fragments of all watches on a stream; a cancellation discards it | `run` | True. Fragments of a revision are consecutive |
| `KeepAliveOnce` sends one request, and half-closes only after the response | `lease.go` | Holds. It repeats Unavailable without a delay |
