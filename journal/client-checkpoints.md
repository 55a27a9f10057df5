# Restarting a controller from a checkpoint

## Problem

A restarted controller listed 1.5 GB of which a few percent had changed. `ResumePosition` left the file, and every check of it, to the program.

## The file

These were decided by reasoning.

| Option | Result |
|---|---|
| Append each event to a log, and merge it now and then | Loses nothing in a crash, and needs no method of the view. But the client would need its own index of the log, and rules for a torn end |
| An embedded database | Random writes for each event, and a second copy of the view's logic |
| Rewrite the whole file in the background | Chosen: one rename and one checksum. A crash costs up to a minute of changes. A view of 1.5 GB writes about 9 MB/s |

The checksum is verified in a pass of its own, because a view may act on `Apply`. The cluster is asked before anything is loaded. A Txn whose unexecuted branch
names the range checks the permission without a walk.

The first design compared only the cluster ID. But a sole voter that starts from a copy of its directory keeps that ID, and reuses revisions. No comparison of keys or revisions finds that:
the test's two histories differ only in one value. So the list metadata now carries the cluster state's `BranchTime`. Its cost is one full list after a single member's reboot.
etcd has nothing like it, so it gets no checkpoints.

A `Cache` with values of 3 kB, one member, 1% of the keys changed and compacted, on 3 shared cores. Times until `WaitForRevision` returns:

| Keys | Full list from Levee, one run | From the checkpoint | Full list from etcd | Saving | File |
|---|---|---|---|---|---|
| 1,000 | 15 ms | 76, 95, 64 ms | 17, 13, 10 ms | 8 ms | 1.0 MB |
| 100,000 | 0.99 s | 0.63, 0.84, 0.75 s | 1.38, 1.09, 0.97 s | 0.6 s | 104 MB |

So one controller beside an idle member gains little, and a small one loses the backoff of 50 to 100 ms after the compacted watch. The gain is that 300 do not share the members' CPUs and links.

## The difference on the member

A list with `min_mod_revision` walked its whole range twice, once to measure and once to send.

| Option | Result |
|---|---|
| The highest revision of each interval or index block | Not built: with 1% of the keys changed at random, 92% of the intervals of 256 keys have a change |
| A stored index by revision | Not built: another row and deletion for every write, and a format change |
| A cached table of the range's newest versions, extended by events | Chosen. It needs no new call, so authorization, admission and pacing are those of any list |

The table keeps as many versions as fit, whatever the first request needs, so one walk serves all ages. Entries have an end revision, so it serves all read revisions too.
The first extension dropped the entries after its last event; the comparison with the model found that.

30 concurrent lists of 500,000 keys, with 1,300 to 10,000 changed values of 100 bytes. Three alternating runs on 3 cores:

| | Member CPU, s | Time, s |
|---|---|---|
| Index walks | 9.47, 8.65, 8.07 | 4.4, 4.1, 3.6 |
| Table | 0.85, 0.57, 0.43 | 0.71, 0.45, 0.33 |

Deletions are still found by counts, and values are still read for each client. In a profile of `warm` at a tenth of the scale they were 7.6% and 5.3% of all samples, and both follow the difference.
`storm warm --scale 0.1 --members 3` on 3 shared cores, of which the writes and watchers took 2.3, was valid in one run each: 1.7 s with 30 controllers, and 13.5 s and 3.3% of the bytes with 300.
Controllers with distinct ranges that no table covers each cause a walk, one at a time.

## Fewer counts

The client divided an interval with deletions into four, and counted each part. It now counts one half, and subtracts for the other. For 1,000 deletions among 100,000 keys,
that takes 6,851 counts instead of 12,631. Client and member together used 376, 397 and 481 ms of CPU instead of 570, 472 and 509.

## At full scale

One run on 32 cores, with 3.3 cores of steal and before that change, was valid. It took 20.7 s against the target of 10 s, with a median controller of 7.4 s, and moved 4.3% of the bytes.
Differences were 4.1 GB and events 15.8 GB, so most of the work is the watches' catch-up. Fetching the difference also for a retained revision would skip the intermediate versions of busy keys. That was not tried, because views are promised every retained event.
