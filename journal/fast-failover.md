# A silent leader is replaced after 250 ms

## Problem

A paused or cut-off leader closes no connection, so writes stopped for the election timeout of 1 s.

## Options

| Option | Outcome |
|---|---|
| Lower the default election timeout | Not built. Request timeouts, minimum lease TTLs and connection timeouts derive from it, and one late heartbeat would make a follower drop its leader |
| Each follower times out early, and campaigns at a random time | Not built. The random delay alone is up to 300 ms |
| Followers report the silence to each other. Once a majority agrees, the one with the newest log campaigns at once | Chosen. A minority changes nothing, and there is no random delay |
| Choose that candidate among the voters that have agreed | Built. Two majorities chose two candidates, and the split vote cost 1 to 2 s. It is now chosen among all voters that have noticed a late heartbeat, and a failed early election is repeated after 250 ms |

The timeout is 250 ms plus four times the longest lateness of the last 30 s, of either a heartbeat or the member's own ticks. The second shows a saturated machine before the leader is late.
A lateness of a whole election timeout is a fault and not load, so it is ignored. The floor of 250 ms covers one period of a CPU quota, or one TCP retransmission while writes flow.

## Safety

Nothing depends on how long followers wait. A read and a lease renewal are confirmed by a majority after they arrive, and an expiry names the term whose timers decided it.
`TestWritesResumeSoonAfterTheLeaderFallsSilent` requires that the former leader answers nothing. `TestPromisesHoldAfterEarlyElections` resumes real leaders as soon as they are replaced, under the checked workload.

## Results

Five members on one machine, 200 Puts/s through a follower, and one renewed lease with a TTL of 2 s. The longest gap between acknowledged writes, in five runs each:

| Fault | Now | 0.3.0 | etcd 3.7.4 |
|---|---|---|---|
| The leader is paused | 252 to 256 ms | 1,009 to 1,147 ms | 945 to 1,134 ms |
| The leader is cut off | 248 to 261 ms | 1,017 to 1,100 ms | 1,036 to 1,167 ms |

The lease never expired on Levee, and once on etcd. At a round trip of 80 ms there was no election in 40 s, and a pause stopped writes for 557 to 598 ms (three runs).

Three full `plain` storms had [no election](leadership-score.md#results); their longest write gap was 59 ms. Nor had `small-members` at scale 0.05, on four cores that another program also saturated. The other storms were not run.

## Cost

A leader that stops for 250 ms without any earlier lateness is replaced, where it used to stay. Each election restarts the lease timers.
