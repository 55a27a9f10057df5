# Detecting a diverged member

## Problem

Every file has checksums, but a member that applies the log differently writes valid checksums over wrong data. It would serve that data, lead, and copy it to
other members by snapshot. The only check was `HashKV`, which an operator must call, and which reads the whole store.

## What to hash

| Option | Result |
|---|---|
| A periodic `HashKV`, as in etcd | It reads 6 GB on each member for each check, and members must have the same compaction revision |
| The log's bytes | It misses the main case: equal entries with different effects |
| A sum over the live rows, so that equal states have equal hashes | Removing a version needs its value's checksum, which the index does not hold. An upgrade would have to read all data for the first value |
| A chain over the writer's changes | Chosen. It can start at any entry, so an upgrade costs nothing. It is one field of the state row, so a flush, a snapshot and a backup carry it with the applied index |

Only the last was built. The chain leaves out what legitimately differs: log positions, batch boundaries, tombstones and other traces of physical compaction. A value enters by the CRC that its
proposer has already computed. The limit is that a wrong stored row counts only when its key is next written, through the version numbers and the superseded revision.

`go test ./internal/write/apply -bench ApplyCompareAndSwap/local=false -benchtime 500000x`, alternately with the store at format 1 (no hash) and 2, on a machine with a load average of 56 on 32 cores:

| | ns per write, five runs |
|---|---|
| No hash | 3,977, 4,863, 4,325, 4,500, 4,360 |
| Hash | 4,530, 4,121, 4,271, 5,054, 4,422 |

The noise exceeds the difference. A CPU profile of 1.5 million writes has 0.07 s of hashing in 6.33 s of `Apply`: about 1%, or 50 ns per write. There is no further allocation.

## How to compare

| Option | Result |
|---|---|
| Followers compare with the leader | A diverged leader would stop every healthy member |
| Reports as log entries | An idle cluster would write and sync forever, and the diverged state machine would judge itself |
| Each member reports its latest index | Under load no two members report the same one. Fixed multiples of the index never arrive in an idle cluster |
| The leader names an index, outside the log, and publishes the majority's hash | Chosen. Each member keeps its last 32,768 hashes, in 512 KiB |

Two cases shaped the rest:

- A member that always lags would never be checked if each new result replaced the last. It keeps one result until it has applied that index.
- A snapshot copies the hash. With one diverged leader, one healthy voter and one empty voter, the snapshot would make it two against one, and the healthy member would be told to replace its
  data. So the leader sends none while the voters are tied. A transfer that starts before the first comparison of the tie could still do this until [a later fix](bugs/snapshot-outvotes-healthy-voter.md).

## What a diverged member does

It writes a marker and exits. A running but fenced member would need a condition in serving, elections, relaying and snapshots, and each forgotten one would be a wrong answer. A stopped member is a case
that the cluster already handles. It does not repair itself as a corrupt member does, because the majority can be the wrong side of a bug, and the directory is the only evidence.
etcd's `CORRUPT` alarm was not used, because it stops the healthy majority too.

## False alarms

A false alarm is an outage, so the hash is compared across batchings, restarts, physical compaction, defragmentation, restores, snapshots and an upgrade from 0.1.0. Every other multi-member test also fails
if a member exits.

The first comparison across batchings failed. The hash was right: a lease row holds the log index of its grant, and the test gave its two members different logs. With the grant at the same index, 203 seeds of
1,000 random transactions agree.
