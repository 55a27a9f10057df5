# Continuous backup and point-in-time restore

## Problem

After a mistaken delete, the only way back was the last manual backup. A backup of 6 GB takes 15 s and 3.5 GB, so taking one every few seconds is no option.
The goal was an archive that is at most 5 s behind at 15,000 writes/s, and from which any revision or time can be restored.

## What the archive holds

Decided by reasoning; only the last was built.

| Option | Result |
|---|---|
| Members upload their log segments | Every member needs the bucket's credentials and memory for uploads. The log has commands, not events, so a restore needs the state machine of the release that wrote it |
| The stream of `levee migrate`, with a snapshot converted to changes | The conversion sorts all keys: the first copy of a standby took 22 s for 0.3 GB. Staged deletions would span objects |
| Ordinary backups, and the events of one watch in the encoding of that stream | Chosen. The members only gained a call that returns the users and roles |

`levee migrate` spools its watch to disk, because etcd cannot serve a lagging watcher. Levee can, so the backup has no spool: a slow bucket stops the watch, and the
backlog stays in the cluster's history. With a spool, an hour's outage would have filled the work directory.

In `levee migrate`, one goroutine copies the events and lists the leases, so a listing that waits for a dead cluster holds back the last events. Those matter most to a backup.
Here leases, users and tenants have their own goroutines, and the restore repairs the one invariant that this can break: it gives each key's missing lease a TTL of 60 s.
`levee migrate` downloads a snapshot after each change of a user. That would have been 3.5 GB for each password change, which is why the members got the call.

An idle cluster writes no segments, so a listing cannot show that the last ones are lost. The object `head` names the last segment. Segments are created
conditionally, so a second command fails instead of replacing one.

## One file, then the usual restore

The first sketch had `levee snapshot restore --archive` on each member. While the old cluster still runs, each member would see another end of the archive, and another highest
revision to skip. They would then refuse each other. `levee backup extract` resolves the point once, and writes an ordinary backup. Members need no credentials for the bucket,
and the same file serves `restore-prefix`, `status` and `export`. The price is one more copy of the data.

The file records the revisions between its own and the archive's last as a gap. The restored cluster therefore starts above them even if they are ahead of the clock.

A store cannot go back in place, because sequences must ascend, and a reverting write would change `mod_revision`. So `--revision` on a single file reads the keys at that revision
without extracting the file, sorts them by revision, and imports them as it does an etcd snapshot.

## Times

Revisions have no time in the store, and adding one would change every entry. The command reads the revision every 0.1 s, and stores the times at which the answers arrived.
Such a mark can omit a write, but never includes a later one, which is the safe side after a mistaken delete. Using the arrival of events instead would date the whole
catch-up after an outage at its end. A time inside an outage is an error, because the last mark could be hours old.

## Lag and cost

The storm is in [the manual](../docs/internals/measurements.md#backup-and-restore): 15,000 writes/s on one member, with everything on four cores. The runs alternated, and all but the first shared
the machine with a full test run. The age was sampled about every 0.3 s. Each run with the backup started with 4 s, until its first snapshot was stored.

| Run | Backup | Storm time | Write p99 in the storm | Highest age | The command's CPU time |
|---|---|---|---|---|---|
| 1 | yes | 6.4 s | 92 ms | 2.1 s | 10 s in 39 s |
| 2 | no | 4.0 s | 60 ms | | |
| 3 | yes | Invalid: no watch was current after 30 s | 537 ms | 2.2 s | 17 s in about 65 s |
| 4 | no | Invalid: 21.0 s | 1,352 ms | | |
| 5 | yes | 24.0 s | 338 ms | 2.4 s | 17 s in about 58 s |
| 6 | no | 12.2 s | 162 ms | | |

The four cores have no reserve at this rate, so the storm times vary by a factor of five without the backup. They suggest a cost, and cannot size it: the command's 0.3 cores come out of the same four.
The member's CPU use was 1.5 cores with it, and 1.6 to 1.7 without. A full-scale storm with the backup has not been measured.

Two earlier runs were overloaded. With one member and 1.5 cores taken by other programs, writes failed, the benchmark's watchers lagged by up to 10 s, and the age reached 11.8 s.
With three members, the cluster refused writes for minutes, and the age rose to 180 s in 5 minutes. The command stayed below 100 MiB, and logged no failure. It was nearly idle,
because [its watch was paced as bulk work](bugs/archive-lags-under-saturation.md).

## Tests

100 random revisions equal a read of the source, in a directory and in SeaweedFS 4.18. Starting a restored member for each took 60 s, so by default one in 25 is served, and the others are
read from the extracted file. `-serve-interval 1` serves all.

## Wrong guesses

- A snapshot's name first had the index of the open segment. After a kill and a compaction, a new chain could get that index, take the snapshot for its own, and never store one.
  Reading the code found it before a test did. The name now has the last stored segment.
- The TTLs of new leases were first read before the segment was closed, without the lock. A key that arrived in between would have been restored with 60 s. A second, short pass now holds the lock.
- A refused call first ended the command, as in `levee migrate`. In a storm a refusal is temporary, so reads are now repeated.
