# Commands and apply

## Problem

Every member executes every write on one goroutine, and the whole write path has 66 microseconds per write at 15,000 writes/s.
Apply must also give etcd's answers exactly, use bounded memory for any committed command, and leave values where they are in
the log. The target for this layer's own work was 3 microseconds per compare-and-swap.

## The command format

| Option | Verdict |
|---|---|
| etcd's `TxnRequest` protobuf, with compressed values | Not built. Unmarshalling copies each value and does not give its offset, and allocates for every compare, operation and oneof on every member |
| Own format, decoded into reusable flat arrays | Designed, then dropped. Nesting multiplies the 128-operation limit, so 1.5 MiB can hold about 300,000 operations: tens of megabytes of arrays on every member |
| **Own format, evaluated in place** | Chosen. Branches have a length prefix, and each of three passes (check and prefetch, plan, execute) decodes one item at a time |

Only the last one was measured. Decoding three times was the worry, and it does not matter:

| Per compare-and-swap, three runs on an 8-core VM | Time | Allocations |
|---|---|---|
| Validate and encode, 300-byte value, on the receiving member | 1.0 µs | 1 |
| The same, 3,000-byte value | 5.7 to 6.2 µs, growing with the value because of compression | 1 |
| Apply including the store, result not needed | 3.6 to 4.6 µs | 1, in the store |
| Apply including the store, with a result | 3.8 to 5.3 µs | 3 |

A profile puts 0.9 µs of apply outside the store. The command is `go test ./internal/write/apply -run '^$' -bench . -benchtime 300000x`.

Two things are left out of the log:

- **Repeated keys.** kube-apiserver's update names its key three times. The command has it once, and a length of 0 refers to it.
  With a 45-byte key and a 300-byte value the command is 295 bytes instead of 385.
- **Range options.** Only a Range's revision can reject a Txn. The member that answers still has the request, and reads the
  keys after apply from a read point (revision, sub-revision). The other members do nothing for a Range.

A read-only Txn is encoded too, and run by the same evaluator on a view of one revision. That costs one small allocation, and
means that there is no second implementation of compares.

## What etcd really does

These came from its source and from the differential test, and each is now a test.

- The duplicate-key check has an order: own deletes, then nested Txns, then own puts. A put conflicts only with what came earlier.
  It takes the range end `\0` literally, so an unbounded delete conflicts with nothing.
- Through that gap, `del a --from-key` then `put b --ignore-value` passes every check and **panics etcd 3.7.4** in apply
  (index out of range in `txn.put`). Levee rejects it while planning. Only an unbounded delete can precede a put of its keys, so
  the lowest start key of those deletes is all the state that the check needs.
- Through the same gap, `del a --from-key` then `put b 2`, and then a compaction at that revision, **makes etcd 3.7.4 lose `b`**.
  The next read of it is fatal (`range failed to find revision pair`). The differential test killed etcd in 2 of its first 120
  seeds. At first the failure looked like a difference; the test now prints the log of a server that exited.
- Inside a Txn a negative revision is compacted once any compaction has happened, while a plain Range reads the current revision.
- An unknown compare target counts as equal, and an unknown result as true.
- etcd's `RangeStream` with a sort target and no order sorts each chunk alone, and repeats keys.

The harness was first run with etcd on both sides, for 12 seeds, to separate its own nondeterminism from real differences.
Against Levee it then found five differences, all deliberate and now in `docs/compatibility.md`, and no wrong answer.

## Running out of space

The alarm is checked twice. Before proposing, so that refused values do not fill the log. In apply, so that no Put succeeds
after an acknowledged alarm on a member that is behind. A member that sees the alarm makes a linearizable read before it refuses,
or a Put right after `alarm disarm` through another member could fail.

What went wrong:

- **etcd's recovery steps freed nothing.** After `del --prefix` at revision R and `compact R`, the store keeps the previous values of
  R's own events for `prev_kv`, which here is all the data. Under the alarm no Put can create R+1. `Defragment` now drops them.
- **A small quota could not be recovered from,** by inspection: the last log segment is never deleted, and its default size is 64 MiB.
  The default now shrinks with the quota, and a quota below four segments is refused.
- **Background merges filled the disk to the last byte** every 5 s on a 2 GiB ext4 file system, after the alarm and the release of the
  reserve. The test passed only because no log append fell into those moments. Copies and merges now leave space for the log.
- Every refused writer logged the alarm. Now only the command that raised it does.
- **Read-only Txns had no limit.** They bypass the log, so nothing serialized them, and a compare of 20 bytes can read a value of 1.4 MB
  or a whole prefix. On a member with a budget of 512 MiB and 4 CPUs, 500 clients that compared large values raised the live heap from
  35 to 1,180 MiB, and 500 that compared 192,000 keys delayed a Put by 1.7 s. Such Txns now run two at a time: 75 MiB and 9 ms.
  The value compares lost half of their throughput, and the range compares gained a factor of 4 (one run each).

## Automatic compaction

The leader compacts, but lists run on every member, so a check of the leader's own lists would protect one fifth of them. Each
member reports its oldest listed revision to the leader once a second while it has a list. Putting that into the log was rejected:
it is advisory, and a lost report only ends a list with the ordinary compacted error. The wait is limited to 5 minutes, because
lists can overlap forever.

The first test of this failed because its pages were small. A response of one chunk never opens a cursor, so it is not a list.
