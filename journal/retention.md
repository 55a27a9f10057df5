# Log retention, catch-up and snapshots

## The problem

A member that is paused for 10 minutes misses 9 million writes. etcd keeps 5,000 entries in memory whatever the followers need, so such a
member always takes a snapshot. If the log is truncated again during the transfer, it takes another (Consul issue 9609).

## Options

| Option | Why not, or why |
|---|---|
| A fixed number of entries | Unrelated to both bytes and progress. |
| The slowest member's progress, without a limit | A dead member fills every disk. |
| Only the leader retains | A new leader starts with `Match` zero, and has already deleted what the paused member needs. |
| Every member retains for every other, up to an allowance | Chosen. The log is on disk, so this costs no memory. |

The first three were rejected by reasoning and not built.

## The policy

Twice a second the leader sends each member's first needed index. One number for the slowest member would not do: a new leader could not
tell whose it is, and would keep it for a member that was already given up. A member about which nothing is known holds the whole log.

The allowance counts only log that the store no longer needs. It is the smallest of:

- **Four snapshots, and at least 1 GiB.** Replay is slower per byte than copying files, but it costs the leader no checkpoint and pauses no
  reclamation, and the follower's watches stay on one history. The 10-minute pause is an estimated 5 GB, against a snapshot of 3 GB or
  more. The factor and the floor are judgments, not measured optima.
- **`--log-retention-limit`** (32 GiB). The receiver of a snapshot is exempt until it has caught up or has been silent for 30 election
  timeouts. Without this, a small limit and a slow transfer are a snapshot loop.
- **Half of the free disk space**, counting what is already retained.

An empty member takes a snapshot if the log exceeds 256 MiB, even when the log is complete. So does a member whose next entry the leader
cannot read. A transfer ends with its term, and the new leader starts again: continuing would save time, but the receiver would have to
prove that its new leader has the snapshot's last entry.

`levee_log_retained_bytes`, `levee_member_first_needed_index` and `levee_member_needs_snapshot` show each member's state. Giving a member
up and sending a snapshot each log their reason and numbers.

## Catch-up

Entries behind the cache are read ahead in steps of at most 512 KiB, four at a time for all followers, through the pacer. A follower stores
what it receives and applies from its own log, so neither end has a backlog in memory, and a slow follower only fills its own window.

- **Wrong guess:** the first version had a credit scheme that let a follower bypass the pacer at four times the write rate. The pacer never
  slows replication below half speed, so the scheme was removed.
- **Deadlock:** the leader waited to apply an entry of its own term before it sent a snapshot. If the quorum needed that very follower, the
  entry never committed. Four of the first 40 random schedules hung this way. Any applied state is a valid snapshot.

## Measurements

`levee-bench catch-up`, three members and the clients on one 8-core VM, one run each. Every run verified all answers.

| Scenario | Writes/s | Snapshots | Caught up after | Write p99 meanwhile |
|---|---|---|---|---|
| Pause of 40 s, 200,000 objects | 5,000 | 0 | 1.8 s | 42 ms |
| Pause of 50 s, limit of 16 MiB | 5,000 | 1 | 2.2 s | 25 ms |
| Pause of 150 s, 100,000 objects | 15,000 | 0 | 32.5 s | 136 ms |
| Disk at a tenth of its bandwidth for 20 s | 5,000, unchanged | 0 | 0.9 s | 17 ms |
| Join, 400,000 objects | 5,000 | 1 | 2.3 s | 23 ms |
| The same, sender killed | 5,000 | 1 | 3.0 s | 165 ms |
| The same, receiver killed | 5,000 | 1 | 3.9 s | 21 ms |
| The same, leader moved | 5,000 | 1 | 4.3 s | 66 ms |

When the leader was killed at 5,000 writes/s, the longest gap between acknowledged writes was 0.19 s.

**A miss.** A pause of 10 minutes with 1 million objects (9.0 million writes, none failed, no snapshot) had not caught up when the run ended
after 150 s. The target is 180 s. Write p99 in the catch-up was 283 ms against a target of 250, with 7.3 of the 8 cores busy.
[catch-up.md](catch-up.md) has the profile, and the runs on 32 cores that met both targets.

**Apply is the limit, not the transfer.** After a pause of 40 s at 15,000 writes/s, the follower's commit index had reached the leader's within 3 s,
and its applied index after 9 s. The 150 s pause replayed about 85,000 writes/s. A faster catch-up needs a faster state machine, or a rule that
weighs replay time instead of bytes. A snapshot would win under such a rule, but the 10-minute pause is meant to be served from the log.
