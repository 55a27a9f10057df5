# A follower confirms its own reads

## Problem

A follower's linearizable read went to the leader, which then asked a majority: two round trips, and with the [waits for earlier rounds](pipelining.md) up to five.

## Options

| Option | Result |
|---|---|
| Leases | They need clocks |
| The follower asks voters to answer the leader, which checks everything as before | One and a half round trips between equally distant members. Rejected on paper |
| The follower counts voters that have the leader's term | Unsafe: a replaced process and a demoted voter both keep an old term |
| The follower asks every voter | Eight messages for each batch of each member. Rejected on paper |
| **The leader names the processes that count, and the follower asks only the nearest that it needs** | Chosen. Among five that is one further voter, and among three none |

The request also joins the leader's ordinary round, which all members share. So there is no timeout and no fallback: if the near voter is dead or cut off, the answer comes after two round trips, as before.
On short links only that round is used, because it takes fewer messages.

## Why it is safe

A batch closes at time t, and all requests follow. The leader of term T answers with its commit index, after it has committed an entry of T. That covers every write of terms up to T that was acknowledged before t.
Suppose that a later term had a leader before t. Its electors share a member with the counted majority, and that member answered after t. It would have shown a later term, unless it is:

| The member | What excludes it |
|---|---|
| Restarted with an old disk | Only a Verified process answers. Its barrier committed after the restart |
| Another process than the one that voted | The later process was admitted at a barrier that the leader has in its log. The grant names the incarnation and the epoch |
| Demoted, and so left out of a unanimous election | The grant omits it from the append of its demotion on |

The majority is that of the leader's configuration, as for its own rounds. A leader that must first remove lost voters, or that is suspended or disputed, grants nothing.
Answers are kept with the batch whose ID they name. They may confirm earlier batches, never later ones.

## Result

Medians of three runs, with three sites and 250 clients: 154 (154–155) ms before, 32.9 (32.9–33.2) after, and 124 (124–126) for etcd. Two round trips would be 60, so this change alone saves about 30 ms.
With members 2 ms apart and five clients: 8.4, 3.2 and 6.9 ms. A read at a follower is then faster than at the leader (3.9 ms), whose rounds wait for their interval.

## Tests

The simulation has a scenario and a planted bug for each of the term, the process, the demoted voter and the order of batches, and each planted bug gives a stale read.
Random schedules with 40,000 seeds sent 1.2 million grants. `levee-bench verify --members 5` passed with `--round-trips 30ms,50ms,70ms` and `2ms,4ms,30ms`. `TestReleasesServeTogetherOnLongLinks` mixes this release with 0.5.0.

## What the next person should do

Among three voters, a grant alone takes fewer messages than a round, also on loopback. Measure that before widening `confirmsOwnReads`.
