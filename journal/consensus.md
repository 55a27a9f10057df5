# Consensus: a deterministic core, few wakeups, and batches that follow the load

## The problem

The write path has about one core per member at 15,000 writes/s, and one client should see half of etcd's latency. The transport
experiment (commit 984d3ef) showed that thread wakeups, not bytes, dominate at that rate. Separately, the disk recovery rules had been
model-checked only in part, so the production code had to run in a seeded simulation.

## What was built

- **`protocol.Core` has no goroutine, socket or clock.** Ticks, messages and completed disk work go in. The goroutine that has the input
  takes one mutex, steps the core, unlocks, and writes the messages itself. Only the log writer and apply have goroutines, with one piece
  of work outstanding each. Work that arrives meanwhile is merged, so one fsync covers it.
- **The leader appends a partly filled entry only when the previous one has committed** (or after two ticks, for slow links). The batch
  size follows the load with no timer, and one client waits for nothing.
- **A follower forwards one batch per round**, in the same system call as its acknowledgement.
- **A forward names the one term in which it may be appended.** When the sender applies a later term without having seen its batch, the
  batch can never commit, and it is proposed again. Clients see no error at a leader change. The alternative, a replicated table of request
  IDs, costs state per client and work per request.
- **Reads are batched twice**: per member, and again on the leader, which runs one heartbeat round for all members. The library's own
  forwarding broadcasts a round per request, to learners too.
- **The peer transport is length-prefixed frames on TCP or TLS, not gRPC.** The plan said gRPC. The incarnation handshake needs control
  over connections, and gRPC copies each entry once per follower and hands each message to a writer goroutine. A gRPC version was not built,
  so this choice rests on reasoning; the one part that was measured (the hand-off, below) gained nothing.

## Working around the Raft library

| Its behavior | What the core does |
|---|---|
| Election timeouts come from `crypto/rand` | Ticks it only as leader. A seeded timer calls `ForgetLeader` and `Campaign`. A closed connection to the leader starts this at once. |
| `Storage.Entries` blocks its caller | Reports a cache miss as `ErrCompacted`, with no snapshot available, so nothing is sent until a read-ahead completes. |
| It reads committed entries to hand them to apply | Returns one entry with only the last index. Apply reads the log itself, so a backlog stays on disk. |
| `Storage.Snapshot` does not say for whom | Starts transfers itself, from the followers' progress. |
| It scans unapplied entries before a campaign | Campaigns only when they are cached. The simulation fails if the core ever reads the disk. |
| `MsgVote` leaves before the fsync | Holds it with the append's responses. |

These depend on the pinned version's behavior. The simulation exercises each of them.

Under independent clients the leader now also paces its entries; see [write-path.md](write-path.md).

## Measurements

`go test ./internal/replication/consensus -bench Requests`: five members in one process on an 8-core VM with one disk, 600-byte requests,
closed-loop clients, a state machine that only hashes.

| Clients | Write latency or rate | Entries/s | CPU per write and member | Linearizable reads |
|---|---|---|---|---|
| 1, on the leader | 1.04 ms | 964 | 451 µs | 0.14 ms |
| 1, on a follower | 1.28 ms | 783 | 531 µs | 0.26 ms |
| 20 | 6,000/s | 752 | 77 µs | 47,000/s |
| 100 | 18,600/s | 474 | 34 µs | 240,000/s |
| 1,000 | 169,000/s | 453 | 4.3 µs | 1,300,000/s |

A round costs about 0.5 ms of CPU per member whatever it carries. In a profile of whole servers at 500 writes/s, system calls were 33%
and the scheduler 20%. So a lightly loaded member on a fast disk uses a surprising amount of CPU (0.9 core was seen at 750 writes/s), and
a saturated one very little: on a machine with a load average of 85, 14,500 writes/s went in 87 entries/s, and the log writer and the peer
readers together were 11% of the profile.

Each mechanism was removed by itself. Three alternating runs of 1 s, in µs per write, as wall time / CPU per member:

| Variant | 1 client | 20 clients | 100 clients |
|---|---|---|---|
| Everything | 1154/534, 1102/515, 908/396 | 173/77, 176/80, 127/51 | 47/21, 38/18, 31/14 |
| Leader appends at once | 1308/569, 996/465, 996/447 | 152/98, 128/84, 118/73 | 38/32, 31/26, 38/31 |
| Followers forward at once | 1258/508, 990/440, 998/463 | 383/129, 133/64, 125/61 | 75/30, 30/17, 28/15 |
| Both of those | 1331/572, 1020/464, 1045/483 | 110/80, 104/79, 92/69 | 37/35, 40/39, 39/37 |
| Every write on the writer goroutine | 1133/530, 1010/479, 1010/471 | 190/85, 150/68, 153/71 | 35/17, 34/17, 36/17 |
| Repeated acknowledgements are sent | 892/372, 941/445, 936/390 | 144/60, 152/67, 135/55 | 34/16, 35/16, 32/15 |

- **The leader's batching is the one clear gain**: half the CPU at 100 clients, with 700 entries/s instead of 8,000. It has a price: at 20
  closed-loop clients, no batching at all is about 1.5 times faster. CPU at 15,000 writes/s is the target, so batching stays.
- **Wrong guesses.** Writing on the caller's goroutine and suppressing repeated acknowledgements were expected to matter. Neither shows above
  the noise; the variant without the suppression even ran faster. Holding forwards saved at most 5% in whole servers under open-loop load
  (4.2 and 3.9 cores against 4.1 and 4.2). All three remain for the fewer messages and wakeups, but that is a belief, not a result.
- **A minimum interval between entries lost** (commit e09c1db). At 15,000 writes/s three whole servers used 4.2 and 3.9 cores without it, 3.9
  and 4.0 with 2 ms, and 3.7 and 3.9 with 4 ms. Twenty closed-loop clients fell from 5,300 writes/s to 4,400 and 2,600. That machine was
  nearly saturated, so its rounds were already long; the interval may save more on an idle one, where CPU matters less.

## Defects found on the way

- `RawNode.Step` refuses `MsgHup` as a local message. The error was ignored, so verified members never campaigned. Bootstrap hid this,
  because it uses the unanimous election. A refused campaign now stops the member.
- The leader's own batches were exempt from its queue limit, because the in-flight limit seemed to bound them. A batch that times out leaves
  the in-flight list but not the queue, so without a quorum the queue grew. The simulation's bound check found it.
- When a removal made the leader the sole voter, its read round never ended: the library re-evaluates one only on a heartbeat response.
- A new leader refused membership changes as unhealthy before it had heard from anyone. It now waits up to an election timeout.

## Why sharing a read request is linearizable

A read joins a shared request only by loading its pointer. The owner clears that pointer under the mutex, and only then asks the core for the open batch, whose read index is requested later still.
So in every order, each read that has joined began before that request. A read that finds the pointer cleared starts the next one.
