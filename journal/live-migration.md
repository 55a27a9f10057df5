# Following a live cluster

## Problem

Moving from etcd stopped every writer for the whole copy: 25 s at 0.8 GB, which expired their sessions. Nothing fenced the source, so a writer that was left running lost 473
acknowledged writes. A standby and continuous backup need the same thing: a snapshot, then ordered changes with the source's revisions.

## Where the copy runs

Decided by reasoning; only the last was built.

| Option | Result |
|---|---|
| Restore a snapshot on each member, then stream | Starting again after a compaction needs an operator on every member |
| The target's leader pulls | Every member needs the source's credentials and disk space for a snapshot, and an election repeats the download |
| A command loads pages of a Range | They are in key order, and the store takes events in revision order. No history, and no password hashes |
| A command sends the snapshot's rows and then the watch's events as one stream | Chosen. etcd's file is in revision order already. Members get one command, which passes the usual admission |

The target stores all progress. A request names its session and its index in the session, so a repeated or delayed one has no effect.

A store cannot be emptied by a log entry, so a second snapshot does not start from nothing. The command deletes the keys that the source no longer has, sends the rows
above the target's revision, and compacts at the source's compaction revision. The same steps resume an interrupted load.

One revision can delete millions of keys, and must stay atomic. Its keys are staged in records by several entries, and one small entry deletes them.

## What each fence blocks

Tried with `etcdctl` against one member of etcd 3.5.21, 3.6.5 and 3.7.4, after raising each alarm through the Alarm call. The three agreed, except in the last row.

| | `NOSPACE` | `CORRUPT` |
|---|---|---|
| Put, lease grant | refused | refused |
| Delete, Txn that deletes, lease revoke, compaction | accepted | refused |
| Lease expiry | creates a revision | none |
| Linearizable read, lease renewal, role change, snapshot | accepted | accepted |
| `/readyz`, `/livez` | pass, pass | fails, passes |
| Put after SIGKILL and a restart | refused | refused |
| Delete after `NOSPACE` is raised too, Put after it is cleared | | **accepted by 3.5**, refused by 3.6 and 3.7 |

So the fence is `CORRUPT`, which Levee enforces in the same way. The cutover tests it with a deletion of an empty range, and compares the auth revision under it.
Wrong guess: the alarm would also block reads, because etcd's applier for it rejects Range. Reads bypass that applier. Removing the quorum or the clients' permissions would
block them, but a killed command could not undo either, so neither was tried. The operator supplies the command that stops the source.
It was optional at first, so the default gave stale reads. It is now required for etcd, and the target is promoted only once each member has [provably stopped](bugs/silent-etcd-counted-as-stopped.md).
A Levee source needs none: it recognizes the alarm by its member ID, closes its clients' connections, and refuses their reads and renewals.

The alarm's member ID holds the session's number. A command removes only fences of sessions that can no longer promote, so a delayed removal cannot open the source under a later cutover.

## Catching up with etcd

etcd sends a lagging watcher 1,000 revisions every 100 ms, and reads the whole backlog each time. The command therefore starts its watch before the snapshot,
and writes the events to files, so that neither the load nor a slow target makes the watcher lag. A backlog that arises anyway is divided among up to 128 watches, which etcd serves from one read.

A backlog of 100,000 revisions of 200 bytes on an idle etcd 3.7.4 took 18.5, 16.8 and 18.3 s with one watch, and 2.9, 2.7 and 2.8 s with many, in alternating runs that each include a wait of 1 s.
One watch thus gained about 6,000 revisions per second, fewer than the 7,000 writes per second that the same etcd accepted.

## The write pause

All processes shared four cores of a loaded machine. The method is in [the manual](../docs/internals/measurements.md#migration).

| Change | Setting | Before | After |
|---|---|---|---|
| Fence once the lag has stopped shrinking, not as soon as it is below 1 s | 3 + 3 members, 300 writers; 100,000 keys before, 30,000 after | 2.5 s | 0.25 s |
| Count the target's keys once before the fence. Its first count of 2 million took up to 2.1 s, and the next 13 ms | 1 + 1 members, 500 writers | 1.2 s | 0.45 s |
| Turn off clientv3's own retries, which sent an invalid token 100 times | After a change of users | 2.7 s | 0.07 s |

etcd's count of 2 million keys, 0.37 s, is most of what remains. Comparing all keys took 17 s, so that happens before the fence. The later revisions are covered by the count, and by the
check that each revision of etcd has arrived.

## At full size

One run with 6 GB, as 1.5 million values of 4,000 bytes. Two million of 3,000 bytes make an etcd file of 8.2 GB, and with its snapshot and the target that exceeded the disk space available.
One etcd 3.7.4, one Levee member, both commands and 300 writers shared four cores of a loaded machine, and used 15.7 GB of disk at the peak.

| Step | Result |
|---|---|
| Download and load | 159 s. The command stayed below 100 MiB |
| Comparison of all keys, at 5,900 writes/s | About 135 s |
| Fence to promotion | 1.07 s, of which 0.31 s was the count of keys, and 0.51 s the wait until the killed etcd had stopped answering |
| Longest pause of the clients' writes | 1.28 s. No write was lost, no event skipped, and the lease of 10 s did not expire |

## Clients that know both clusters

clientv3 repeats a write on another endpoint only after `Unavailable` with one of two exact messages. A following cluster uses one of them, which is safe because it has proposed nothing.
The cost is a misleading text for a person who writes to the target by hand; reads and `levee status` name the cause. kube-apiserver 1.34.3 with both clusters in `--etcd-servers`
moved without a restart: 1 of 154 creations failed, and its client's watch delivered every update. In three later runs of `TestAPIServerMovesFromEtcdWithoutARestart`,
1 of 196, 0 of 232 and 1 of 132 failed, and every acknowledged object kept its resource version.

## Cost

Each call and each applied command checks two flags. `BenchmarkApplyCompareAndSwap/local=false` took 2.99, 4.77 and 2.68 µs before, and 3.35, 3.04 and 2.94 µs after, in alternating runs; the noise exceeds any difference.
