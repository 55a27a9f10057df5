# Several rounds in flight on long links

## Problem

The leader appended an entry only when the previous one had committed, and a follower forwarded one batch for each entry. Reads had the same two waits.
On loopback that makes the batch follow the load. Between sites each wait costs up to a round trip: a Put at the leader took 63 ms where 30 are needed, and etcd took 33.

## The benchmark

`levee-bench sites` runs five members behind `peerproxy`, with the round trips of three sites (30, 50 and 70 ms; two, two and one member) or one round trip for all.
It prints each latency beside the round trips that the operation needs, checks every Get against the last acknowledged Put, and counts the revisions afterwards.
It reproduced the figures of separate machines: 94 ms for a Put at a follower and 10,300 Puts/s, against 99 and 10,700 there.

The proxy needed two changes. The runtime's timers can be a millisecond late, so it sleeps on a timerfd. And its queue of 256 reads would have delayed a server that sends many small messages.

## Options

| Option | Result |
|---|---|
| Never wait | Gives up batching on loopback, which [saves 0.3 cores for each member](write-path.md). Not built |
| A window of N entries | N entries leave together, and the rest wait for a round trip. Rejected on paper |
| A fixed interval: a sixteenth of the round trip, at least 1 ms | Right on idle machines. On saturated CPUs the extra rounds slow each other; see below |
| **That interval, or half of the time by which rounds exceed the round trip** | Chosen. Only the wait for the links is overlapped |
| The whole excess instead of half | No better |
| Bursts of three rounds after a pause, so that a light load never waits | Slower on saturated CPUs, and no gain for five clients there. Commit "Let three overlapping rounds start together after a pause" has it. It was not measured on idle CPUs |

These had members 2 ms apart, and everything on four busy cores. Each cell is the median (range) of three alternating runs.

| | Puts/s of 1,000 clients | CPU, µs per Put | Follower's p50 at 5,000 Puts/s, ms |
|---|---|---|---|
| 0.5.0 | 14,000 (12,800–14,400) | 185 (175–194) | 25.5 (22.4–32.8) |
| Fixed interval | 10,600 (9,700–13,400) | 241 (195–284) | 25.0 (19.3–33.9) |
| Whole excess | 12,100 (11,200–14,900) | 209 (170–228) | 21.4 (20.5–22.7) |
| **Half of the excess** | 14,100 (12,000–14,500) | 179 (172–207) | 18.3 (17.2–24.7) |
| In a later run: without and with bursts | 12,800 (12,100–13,900), 10,800 (10,300–11,500) | 188, 213 | |

Package `consensus/pacing` makes this one decision for all four kinds of rounds, and holds the earlier pacing of entries. The Core got a clock for it, which the simulation supplies. Time decides only the size of batches.
Links count as long from 1 ms on, by the lowest ping of 15 to 30 s. A short window would take a busy CPU for a long link, and add rounds just when they cost most.
On short links a round still waits for its predecessor, but for 10 ms at most instead of 25 to 50.

## Result

[The measurements](../docs/internals/measurements.md#between-sites) have the latencies beside etcd. These are from the same runs, on ten cores for each cluster.
The read rows at followers include [their own confirmation](follower-reads.md); those at the leader show the overlap alone.

| Median (range) of three | Before | After | etcd 3.7.4 |
|---|---|---|---|
| Three sites: Put at the leader, 5 clients, ms | 62.6 (62.6–62.7) | 32.3 (32.3–32.7) | 32.6 (32.5–32.6) |
| Put at a follower, 5,000/s, ms | 94.9 (93.3–100.1) | 66.4 (66.2–68.9) | 71.3 (70.0–73.5) |
| Get at the leader, 250 clients, ms | 61.7 (61.7–61.7) | 32.9 (32.7–33.1) | 62.4 (62.2–63.0) |
| Puts/s of 1,000 clients | 10,800 (9,900–10,900) | 18,200 (17,100–18,500) | 14,500 (14,000–14,800) |
| CPU of all members at 5,000 Puts/s, µs per Put | 367 (316–481) | 702 (695–703) | 956 (942–962) |
| 2 ms: Put at the leader, 5 clients, ms | 7.5 (7.3–7.5) | 4.8 (4.7–5.2) | 4.7 (4.3–4.7) |
| Put at a follower, 5,000/s, ms | 13.1 (12.5–13.6) | 9.0 (8.9–12.6) | 13.5 (13.0–14.1) |
| Puts/s of 1,000 clients | 35,800 (30,100–38,900) | 36,900 (31,200–38,400) | 19,500 (17,000–19,600) |
| CPU at 5,000 Puts/s | 557 (486–613) | 765 (709–768) | 984 (976–992) |
| Loopback: CPU with 1,000 clients | 150 (143–184) | 145 (138–158) | 374 (362–386) |
| CPU with 5 clients | 1,878 (1,832–2,004) | 1,909 (1,901–2,133) | 2,915 (2,711–3,057) |
| CPU at 5,000 Puts/s | 705 (698–725) | 553 (517–566) | 1,037 (1,020–1,047) |
| Put at a follower, 5,000/s, ms | 5.1 (4.2–5.5) | 8.1 (7.0–9.6) | 6.8 (6.8–7.4) |

**The cost:** on long links with idle CPUs, each member uses 0.2 to 0.35 cores more at 5,000 writes/s. It disappears at saturation.

**A flaw of that run:** the three clusters ran at the same time on one disk, and the new build's neighbors synced far more often. My guess is that slower fsyncs switched the pacing of entries on, which would explain the last two rows.
Alone on four busy cores, in five alternating runs, that follower's Put took 17.7 (11.8–50.4) ms before and 14.0 (11.5–16.7) after. CPU per Put was 431 (378–458) and 467 (446–471) µs there, 247 (207–273) and 226 (204–259) with 1,000 clients, and 2,461 and 2,098 with five.

## Placement of the leader

A leader 20 ms from the other two voters stayed, because voters compare scores only above 50 ms, in ticks of 25 ms. A score now has a `Distance`, from pings, and a follower's status carries it so that the leader knows when to start a comparison.

- **The mean write over all voters decides,** not the commit alone. Among three sites, the lone one loses the leadership (98 against 52 ms), and the other two do not trade it (52 and 56).
- **It uses the lowest round trip of a connection's whole life.** With the window of the pacing, a storm that fills the links for 30 s would move the leader. The price is that a route that gets longer is noticed only at a reconnection.
- It needs 30 pings, so that a slow start is no distance.

## Tests

Half of the random schedules have long links. The simulation finds both planted bugs: a leader that accepts an overtaken batch, and an answer that confirms a later batch of reads.
Seeds 300,001 to 320,000 of `TestRandomSchedules` had no violation of safety. Three [never finished their founding](bugs/snapshot-without-cluster-state.md), which is fixed. Seeds 320,001 to 340,000 then all passed.
With `GOGC=off GOMEMLIMIT=800MiB`, a seed takes 0.13 s of CPU time.

`TestExhaustedLeaderLeavesDespiteRecentTransfers` took the former leader, which had not yet heard of the election, for a new one. It now waits until only the successor leads.

## What the next person should do

1. Repeat the loopback rows and the 2 ms rows on an idle machine, one cluster at a time. With five clients 2 ms apart, the leader's Puts and Gets are up to 0.5 ms slower than etcd's. Bursts that apply only while rounds are fast might close that.
2. Run a storm with `--round-trips 2ms` and `30ms`. Overlap costs CPU time that lists could use.
3. Zones have no name yet. Snapshots and relays do not prefer a near member, although `pacing.Scheduler.GetNearestVoters` knows one.
