# A client that survives failures

## Problem

On separate machines the slowest path set the storm's time. A controller that lost its member listed again from the first key, and one that was compacted received its whole range again.
The benchmark's fast decoder was private, so users could not get its results.

## Learning a list's revision

A `RangeStream` states its revision in its last chunk, too late to continue elsewhere. These were decided by reasoning.

| Option | Result |
|---|---|
| Read the current revision first, and list at it | Works with etcd. But the revision ages in the admission queue, and the list overtakes others as if it were a later page |
| Put the header into the first chunk | Differs from etcd for every client |
| Response metadata, on request | Chosen. It also tells Levee from servers whose restores can keep the cluster ID, and carries the member's load |

## Leaving a slow member

A rate threshold cannot work: in a storm every list is slow, and a member delays lists on purpose so that they share reads. Trying or rotating members would break up the groups that share. What marks a slow member
is that it still has lists when the others have few, so a list moves when another member has fewer than half as many.

Five members, each behind a TCP proxy limited to 45 MB/s, and 100 controllers that list 7.6 GB without compression, on a shared 32-core machine. All runs were valid.

| Case | Previous controllers, s | `client`, s | Ratio to no fault | Ratio if all links stay full |
|---|---|---|---|---|
| No fault | | 34.9, 35.1, 34.9 | | |
| One link at 15 MB/s | 109.1 | 43.8, 42.8, 42.5 | 1.23 | 1.15 |
| One link goes silent after 450 MB | 70.6 | 41.7, 41.7, 41.9 | 1.19 | 1.18 |

No list of `client` started again. In a storm without a fault on an 8-core VM, 11 to 35 of 150 lists moved near the end. That neither helped nor hurt beyond the noise: 8.5 to 11.4 s,
against 8.6 to 11.2 without moves and 10.2 to 11.1 with the previous controllers (four runs each). Three earlier pairs had suggested the opposite order.

## Resynchronization by counts

A prototype compared three ways to find deletions, for 1,539 MB with 1% changed: a list of all keys took 52.7 MB, counts of fixed buckets 17.1, and bisection 15.9. The client bisects down to single keys, which needs no second kind of request.

40,000 Pods, whose list has 277.5 MB, or 33.0 MB compressed. One run each; every result equalled a full list.

| Keys changed | Deletions among them | Received, MB | Before filtered streams were compressed | Sent, MB |
|---|---|---|---|---|
| 0.1% | 5% | 0.07 | 0.28 | 0.01 |
| 1% | 5% | 0.56 | 2.67 | 0.05 |
| 1% | All | 0.06 | 0.06 | 0.67 |
| 10% | 5% | 4.61 | 26.8 | 0.38 |

At first only shared blocks were compressed, so 10% of the keys cost nearly as much as a full list. Changes are also read separately for each client, so the client lists again above a fifth of the keys. That fraction is an estimate.

The view supplies the keys, through an optional method. A copy in the client would take 9 GB in a benchmark process with 300 controllers.

Counts cannot see a rollback, so the cluster ID is compared. The model test first passed with that comparison removed, because a rolled-back deletion also forces a full list. It now requires the cause.

## No global registration

grpc-go advertises a registered encoding on every call, and no option lets a call advertise none. So `client` uses the deprecated `WithDecompressor` on its own connections, which also saves a copy.
Only the import of `client/compression` changes the process.
