# Revisions after a recovery, and stale backups

## Problem

A restore with default flags and `--force-new-cluster` both continued from the revision of the surviving data. Clients had seen later revisions. A resumed watch
waited until the new cluster reached its revision: `examples/listwatch` missed 50 of 60 events, without an error. The docs recommended `--bump-revision`, as etcd's do,
and a forced cluster had no such flag.

## Options

These were decided by reasoning; only the last was built.

| Option | Result |
|---|---|
| Add a constant, such as 10⁹ | Two restores of one file start from the same revision, and the second reuses those of the first. At 15,000 writes/s, 10⁹ covers 19 hours |
| Each `levee snapshot restore` reads its clock | Members restore separately, and would disagree |
| Add the clock to the file's revision | Restoring an older file after a newer one can go back. Six restores in a row pass 2⁵³, above which JSON clients lose precision |
| Clients compare the cluster ID | clientv3 does not when it resumes a watch |
| The first leader commits the Unix time in microseconds | Chosen. It needs no knowledge of the lost cluster: one that averages under a million revisions per second never overtakes the clock. It stays below 2⁵³ until 2255 |

The value is a field of the entry that assigns the new cluster ID. No member serves before it has applied that entry, so there is no new waiting state, and a crash cannot
separate the two. A separate command would have needed both.

A minimum step, `max(clock, revision + step)`, looks safer against a wrong clock but is not. It puts the revision ahead of the clock, and a second restore of the same file within
that time starts from the same revision. So the step of 2³² applies only if the revision is already at or above the clock.

The cost is a longer varint: a revision takes 8 bytes in responses and index rows, where one below 268 million takes 4.

## Planned migrations

`--keep-revisions` omitted the bump, on the assumption that nothing is written once the writers have stopped. That was wrong: their leases expire. With 20 expiries
between etcd's snapshot and its stop, a resumed watcher got 10 of 30 Puts and no error. The export had the same defect.

| Option | Result |
|---|---|
| Document a restore without the flag | Whoever follows the earlier steps still loses events, and every watcher lists again |
| Skip to the clock, and keep the history | No revision is reused, but a watcher that saw an expiry never learns that the key exists again |
| The same, and record the skipped interval | Chosen. A read or a resumed watch inside the interval ends as compacted; all other clients continue |

The interval is crossed by the first write, not at the start, so an operator can still compare the revision and the contents of both clusters.
The cost is one slice check for each Txn, each Range at a given revision and each new watch.

etcd cannot record such an interval. An export therefore compacts at the clock, unless the backup has a `CORRUPT` alarm, under which no later revision can arise, and the operator asks to keep the history.
Even then it compacts at the end of the last interval. At first it did not: after an import, no write and an export, etcd reused the skipped revisions, and a resumed watcher got 2 of 5 Puts.

`--bump-revision` was the only way to put a revision ahead of the clock, after which the clock no longer separates two restores. Deciding in the restore command whether to add it made members disagree.
Now no restore reads a clock or changes the revision. It stores the flags, and the first leader's entry applies them: the count is added only where the clock is useless, to a revision that is already ahead.
Two restores of such a file with the same count still started at the same revision.

From format 4, such a file starts at the clock plus the smallest sufficient multiple of 2⁵⁰. Clusters with the same multiple are ordered by time, and different multiples are 35 years apart.
Adding the whole clock was rejected again, because it grows with every recovery. The cost is that a file just ahead of the clock starts near 2.9 × 10¹⁵, which is still below 2⁵³.

## Returning to the older cluster

A watch that had seen the newer cluster's revisions was silent on the older one, as etcd's rule for future revisions requires. Two changes cover this, because either alone leaves a case.

- `--replaces-cluster-id` skips to the clock and keeps the history, so the older cluster reuses no revision. An operator can return without that flag, though.
- A watch that starts over 2²⁰ revisions ahead, at a revision that the clock can have produced, ends as compacted. It first waits for a read barrier, so a lagging member ends no valid watch.
  Revisions above 2⁶² are exempt, because grpc-proxy watches from there. Every watch from below 10¹⁵ costs one more comparison.

A read at such a revision already failed. An etcd to which clients return has neither rule, so that return needs an export.

## A member left over from an earlier restore

Two of three members were restored again from the same file, and the third was not. The third had the newest log, won the unanimous election, and the cluster continued from whatever it
had, without a bump. This was documented, and found by rereading. Voters whose log ends at the restored entry now count as damaged once the cluster has its ID, so such a majority waits.

## Stale backups

A backup waited 3 s for a majority, logged a warning on the member, and succeeded: one from a cut-off member was 46,448 revisions old. The reasoning had been that a backup matters
most when the quorum is lost. That holds for an operator who asks for it, but a scheduled job sees only the exit status. The request is now explicit.

- The error is `FailedPrecondition`, because clientv3 retries the stream after `Unavailable`.
- Wrong guess: `clientv3.Config.DialTimeout` would end a `levee snapshot save` against a stopped member. With 100 ms, the test was still waiting after 45 s, because the call has
  `WaitForReady`. The command turns that off, which also shows the cause, such as a refused connection.
