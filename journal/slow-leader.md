# One member's limits must not stop the others

## A leader with slow links

`levee-bench verify --seed 4865 --members 5 --extra-writers 400 --recovery-timeout 30s` failed with "a connected majority acknowledged no write". The leader's links had 1.024 s of delay each way and 2 MiB/s.
Its first delayed heartbeats arrived 32 to 44 ms after the election timeout, before any follower had won. From then on they were late but regular, so the term never changed.
Writes took medians of 3 to 10 s, and the clients cancel after 1.5 s. The four followers could have served in milliseconds.

| Option | Outcome |
|---|---|
| Give the check a longer timeout | It would accept a cluster that is useless to its clients. |
| Step down above a round-trip threshold | Elects for ever if all links are slow. |
| Hand over, with a backoff | Still blind: it cannot tell which voter is better, or whether any is. |
| Use the commit latency | Mixes links with disks and load, and says nothing about the successor. |
| Every member reports its round trip to a majority, and the leader hands over to one with under half of its own | Chosen. Each hand-over halves the round trip, so it cannot cycle. The transport's pings already measure it. |

Only the last was built. A member of 0.1.0 reports nothing, and is never chosen.

The library cancels a transfer after one election timeout, and completes one only when the successor has acknowledged the last entry. With a longer round trip and any load, that never happens.
So the transfer is renewed in the tick that cancels it, which keeps the log from growing. After 10 election timeouts it is given up for 60, because slow writes are better than none.

The seed depends on a race, so the comparison used a changed `slow-network`: always that condition, reached in two steps so that no follower times out. One run each of
`--seed 1 --members 5 --extra-writers 400 --recovery-timeout 30s --faults slow-network --duration 90s`, on a shared and heavily loaded machine:

| Build | Result |
|---|---|
| 9b7248b | Failed at the second fault: no write for 30 s |
| With the hand-over | Passed. Six hand-overs, each 3.1 to 6.4 s from the decision to the new leader |

## A long apply

The leader handed over when one apply step had run for 5 election timeouts and any follower had applied more. A large range delete takes that long on every member, so it caused an election
as soon as the first follower finished. Now the time counts from when the successor has finished the same entries, and must also exceed the time that the successor needed.

## Two reasons to hand over

A leader with a nearly full disk first chose the voter with the lowest ID that had more space and had stored all committed entries. A voter with a stalled apply meets both conditions, and hands
leadership straight back: the simulation counted 7 elections in one stall of 20 election timeouts. Every hand-over now ranks the voters in the same way, and this one also requires an applied entry of
the current term. Ranking by disk space first was rejected, because a stalled leader would then choose a voter that is far behind.

## Unequal request limits

A follower closed the connection at a frame above 32 MiB plus four times its own `--max-request-bytes`. A 40 MB Put on a leader with a higher limit was resent for ever, and no later write committed.

| Option | Outcome |
|---|---|
| Refuse peers with another limit | The limit could not be changed in a rolling restart. |
| Use the lowest `--max-request-bytes` | Refuses requests that worked, such as 5 MB through one member with a raised limit. |
| Only accept any frame | One request could exceed the budget of a small majority. |
| Accept any frame up to a constant, and propose only what every peer has memory for | Chosen. The limits travel in the handshake, so no new message is needed. |

A proposer does not know the limit of a member that it has not met since its start. That member accepts the entry when it returns, which may take it over its budget.

## A membership change under a backlog

The library records a pending membership change before it checks its limit on uncommitted bytes. After a drop, it replaced the repeated change with an empty entry, and the client timed out.
Retrying after the empty entry could starve under load. The core now enforces that limit itself, for entries of requests only.
