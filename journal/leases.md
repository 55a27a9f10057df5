# Leases

## Problem

A lease has three requirements that pull against each other.

1. No key is deleted earlier than one TTL after its last acknowledged renewal was sent. etcd broke this when a leader stalled in
   fsync ([issue 15247](https://github.com/etcd-io/etcd/issues/15247)).
2. Renewals continue under any load. One command can occupy apply for seconds: a delete of 2 million keys takes 7 to 8 s.
3. A renewal does not succeed after the lease's removal was visible.

## Options for renewals

| Option | 1 | 2 | 3 |
|---|---|---|---|
| Write each renewal to the log | Yes | No: it waits for apply, and needs disk space | Yes |
| Leader's timers, after a linearizable read | Yes | No: the read waits for apply | Yes |
| Leader's timers, after confirming leadership only (etcd's `FastLeaseKeepAlive`) | Yes | Yes | No: a follower can have applied a revoke that the leader has not |
| The second, falling back to the third after 500 ms | Yes | Yes | Only without load |
| **The third, and every removal is marked on the leader first** | Yes | Yes | Yes |

These were compared by reasoning, and only the last was built.

A revoke first asks the leader to mark the lease, and learns its term. The command names that term and has no effect in an entry
of another term. Expiry works the same way. So within a term an unmarked timer proves that the lease exists, whatever apply's
backlog. A marked or unknown lease takes a [slower path](bugs/renewal-waits-for-other-lease.md), which delays no other
lease. The price is one more round trip per revoke. It also leaves one command for revoke and expiry.

Details that the argument needs:

- Timers restart when the first entry of a term is applied, not when the election is won. By then every removal of an earlier term
  has been applied or can never be. Every member keeps the timers, so there is no load from disk that races with apply at an election.
- A lease marked for expiry cannot be renewed, but "not found" could be wrong too, because the term may end first. The renewal waits.
- A removal names the log index of the grant. Otherwise a delayed expiry would remove a new lease with the same ID.
- Deadlines are milliseconds: etcd's largest TTL is 97.6% of what a `time.Duration` holds.

## Results

Three members and the client on one 8-core VM, 192 workers spread over the members, 20,000 leases, three alternating runs. The
load generator was a throwaway program, and the VM was shared, so read the ratios as approximate.

| Per second | etcd 3.7.4 | Levee | Ratio |
|---|---|---|---|
| Grants | 15,600 to 17,500 | 29,400 to 32,700 | 1.7 to 1.9 |
| Renewals, one at a time on each stream | 44,800 to 58,800 | 78,300 to 89,900 | 1.4 to 1.7 |
| Revokes | 1,060 to 1,200 | 25,000 to 28,400 | 21 to 26 |

Grants and renewals miss the target of twice etcd, and were not profiled. Each Levee batch of renewals also pays for a round of
heartbeats.

One lease with 2 million keys, in 512 MiB per member, one run:

| | Time | Peak non-reclaimable memory |
|---|---|---|
| `LeaseTimeToLive` with all keys | 2.0 s | 189 MiB |
| Revoke | Between 7 and 8 s | 189 MiB |
| Slowest of 358 renewals of another lease, with a 2 s TTL, during that revoke | 7.8 ms | |

That revoke outlasted the 7 s request timeout, so clientv3 repeated it and reported `lease not found`, although the first attempt had worked.

## Listing a lease's keys

A gRPC message starts with its length, so a response that does not fit in memory needs two passes that agree. The attachment rows
have no history.

| Option | Verdict |
|---|---|
| Two passes over the attachment rows, padding if the second is shorter | Loses keys if the second is longer |
| A temporary file | Fails on a full disk, when an operator most needs to find large leases |
| A Pebble snapshot | Holds back compaction for as long as a slow client reads |
| **Two scans of the versioned index at a pinned revision** | Chosen above 256 KiB of keys. Exact, but its cost follows the store's size |

The first version trusted one pass over the attachment rows for small leases. But apply writes a large revision in several batches, so
that pass can see half of a Txn. It now checks the events that overlapped the read, and falls back to the scan.

## A test that could not fail

The first test of a paused leader passed against builds with the protections removed: 3 of 3 runs without the leadership
confirmation, and 2 of 3 without the term check. After SIGCONT the old leader reads its successor's messages before it does anything
else. The test now also partitions it for the first 500 ms. Each of the two builds fails 3 of 3 runs, and the real one passes.
