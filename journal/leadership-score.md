# One health score replaces eight transfer rules

## Problem

Release 0.3.0 had eight rules for leaving the leadership: slow links, a stalled log, a stalled apply, lost entries, lost requests, cut links, a stalled log with cut links, and disk space.
Each inferred from the leader's own view why nothing committed, and guessed whether a follower would do better. Five scenarios with two or three faults stopped all writes or moved the leadership
back and forth. No rule saw a leader that ran 5% of the time. [slow-leader.md](slow-leader.md) has the first of those rules.

## Decision

Every voter measures what a commit would cost if it led, and the leader compares. The code is in `replication/leadership`.

- **The score** is the time until a majority has answered a probe of 9 KiB and synced its log, or the voter's own sync, or a quarter of its apply step, whichever is longest.
  Lost requests and disk space only break ties, except that an exhausted leader goes to any voter that can commit.
- **A delay is an interval.** A running operation has only a lower bound. The leader is judged by its lower bound and a successor by its upper bound, so storage that stalls everywhere causes no transfer.
- **A successor must be twice as fast, plus 50 ms, for 5 s**, or for 1 s if the leader needs more than 1.25 s. A longer duration counts for 750 ms after shorter ones, so on a saturated machine no follower looks fast for long.
- **One backoff** doubles with each transfer, and the followers copy it. Its first value depends on the reason for the next transfer: 1 s for a stall or a full disk, 4 s for slowness, 60 s for one voter's lost requests.
- **An operator's choice** sets a baseline: the leader's score in its first second. Only a stall, a full disk or twice that delay ends it.

## Options

| Option | Outcome |
|---|---|
| Probe all the time | Not built. Five idle members would send 0.9 MB/s and sync 25 times a second. They probe only for 2 s after a delay of more than 50 ms |
| Probe on the replication connection | Not built. A lost probe blocks everything behind it, including acknowledgements, so the probe would turn a partial fault into a total one. The leader's probes would also queue behind its entries, and the followers' would not. A third connection costs 32 KiB for each peer |
| Rounds that the leader starts and times | Not built. A throttled leader starts them while it runs, and they end within the same time slice |
| Count only the ticks that the process runs | Built. A throttled leader needed ten times as long to decide. Together with the next row, 73 of 1,500 schedules failed, and 12 after both fixes |
| A backoff of 60 s for every transfer but a stall | Built. A slow successor of a hung leader stayed for a minute |
| Judge a link only by the voter's own probes | Built. A leader that receives no large message commits its own writes, so the others waited 5 s |
| Step down whenever a faster voter has a majority of connections | Built. A voter that receives no entries has a perfect score and cannot be elected: 12 and 22 elections in scenarios that allow 4 and 6. Reports now carry the end of the log |
| Repeat an unanswered probe after 500 ms | Built. A loss that lasted 1 s caused a transfer after it had ended |
| A fixed deadline for the transfer | Built. A link that failed during the transfer blocked writes for 2 s more. The deadline now follows the link |

The built options were corrected before their first commit, or in the next one.

## Results

Five members on one machine, 200 Puts/s through a follower, and the leader stopped by signals for 95% of the time. One run each.

| Period of the stops | Last Put above 80 ms, now | 0.3.0 | etcd 3.7.4 |
|---|---|---|---|
| 200 ms | After 5.3 s | At the end of the 12 s | At the end |
| 100 ms | After 5.5 s | At the end | Not run |

`levee-bench storm plain` on 32 cores, three alternating runs each, with [fast failover](fast-failover.md) and two unrelated changes. All were valid, without a leader change.

| | Storm time (s) | Write p99 (ms) |
|---|---|---|
| 0.3.0 | 67.7, 71.9, 62.9 | 139, 163, 122 |
| Now | 67.6, 58.7, 69.0 | 127, 119, 136 |

`TestOverlappingFaults` draws up to three faults. Seeds 1 to 100,000 ran at commit 8d932b0, and none violated safety. In 80,433 a healthy majority remained, and writes resumed in all of those, in 99% within about 2.1 s.
31 missed a target:

| Miss | Schedules | Cause |
|---|---|---|
| Writes resumed after 3.0 to 5.0 s | 27 | Two or three faults. In those that were traced, the first successor was slow too, or the leader's heartbeats were still on a slow link |
| Latency was not normal after 10 s | 4 | A throttled leader. Not traced |

## Cost and limits

- While members measure, each sends 46 kB/s to every other voter, and syncs an idle log up to ten times a second.
- A cluster with a member of 0.3.0 cannot probe, so a leader [leaves only for its disk](bugs/hung-leader-beside-an-earlier-release.md) until the upgrade is complete. Keeping the old rules for that time would have kept all of their code.
- The probe [grows with the MTU](bugs/probe-below-the-mtu.md) above 9 KiB.
- A nearly full leader leaves after 1 s. It used to leave after 0.1 s.
