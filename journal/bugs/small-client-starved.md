# Floods starved a client that only puts and gets single keys

- **Found by** [random overload](../random-overload.md), whose established client must be served every 10 s.
- **Symptom.** Its writes were refused, and its reads timed out, for up to 20 s.

| Cause | Fix | Cost | Test |
|---|---|---|---|
| Calls that cannot be preempted filled `read_streams` or `write_streams`: slow readers, and applied `Txn`s with long responses. Freed memory went to the clients that retry at once | A connection whose last 16 calls were small continues in `small_call_streams`, without a pause or a preemption | 0.09% of the budget, and at least 256 KiB | `TestFullPoolAdmitsOnlyClientsWithSmallCalls` |
| Each linearizable read took the consensus mutex. Up to 1,196 waited, and on saturated CPUs each hand-off passes through the scheduler's queue | One read takes it for all that arrive meanwhile | Two allocations for each such group | `TestOnlyOneReadWaitsForTheMutex` |
| A Get queued for a point-read worker behind the first steps of thousands of ranges | Ranges leave a third of those workers to single keys and to live watches | Short ranges have 2 workers for each bulk worker instead of 3 | `TestSingleKeyWaitsForNoShortRange` |

The service gaps are from single rounds on 8 cores that the member shared with its clients and with other work. It got about two, and the load differed between runs.

| Seed, round, budget | Before, s | After, s |
|---|---|---|
| 31, 5, 512 MiB | 14.4, 8.2, 13.8, 10.0 | 3.6, 2.9 |
| 7437443167994077726, 23, 2 GiB | 14.2, with the last two fixes | 0.6, 1.4 |
| 1183856211032823812, 15, 128 MiB | 4.7, with the last two fixes | 0.2 |
| 18262243651182422655, 20, 512 MiB | 8.9 | 1.9 |

## Failed attempts

- The ledger's mutex was [the suspect](../connection-floods.md#still-open) for seed 31, and 896 goroutines did wait for it. With a mutex that has no starvation mode and the last two fixes, they waited in allocations
  instead, and the gaps were 11.5, 10.0 and 3.0 s. A log of the client's calls showed that its timeouts were refusals, which clientv3 had retried. That mutex was dropped.
- The new pool was first tried only after the pause and the preemption had failed. Each of those stops the connection's reader, so round 23 still had gaps of 8.5 and 10.0 s.

## Still open

[One large deletion delays all later writes](large-deletion-delays-writes.md), and [health checks can time out](health-checks-time-out.md).

## A second attempt

These are single runs on 20 shared cores, at load averages of 100 to 180.

- **Seed 31, round 5** had gaps of 6.6 and 2.4 s. In a profile of the second run, the member got 1.1 cores, with 23% in TLS handshakes. Apply was idle.
- **Seed 7437443167994077726**, started at round 7 and at round 8, had gaps of 1.3 and 1.9 s. Those runs lack the data of the earlier rounds. Reading round 7's calls revealed [a hole in the admission of Txns](empty-ranges-flood-apply.md).

The overload tests ignore the conditions that a slow machine can miss. They now require the parts that do not depend on speed: no health check is refused, and a full disk ends in refused writes.
`TestManyHoldingClientsDoNotExcludeAnActiveOne`, which the shared ledger had removed, is back.

## A third attempt

Seven runs of one hour at commit d5fe126 shared 10 cores with their clients, and one disk with other work. An fsync there took 0.2 to 0.5 s at times. 73 of their 555 rounds had a gap above 10 s, the longest 125 s, and 7 had failed health checks.
That leaves out the rounds in which the other work had filled the disk. To exclude the disk, I repeated rounds with the data in a tmpfs and a raised cgroup limit, so these runs say nothing about memory. The member got 1 to 2 cores.

| Seed, rounds, budget | Gaps, s | Finding |
|---|---|---|
| 31, 5, 512 MiB | 1.2, 4.7 | |
| 14210341285640365491, 14, 2 GiB | 7.2, 6.8 | Apply compares ranges |
| 71, 9, 2 GiB | Up to 20, then 5.3 to 5.9 | [Small deletions had no limit](stale-estimate-floods-apply.md) |
| 18262243651182422655, 20, 512 MiB | 0.7, 2.7 | |
| The same, 13 | 0.6, 1.1 | |
| The same, 0 to 10, after the fixes | At most 6.0 | |
| 7437443167994077726, 0 to 7, 2 GiB | 16, 30 and 14 in rounds 5 to 7 | In 5 and 6, apply was deleting the keys of the previous round. 7 was not examined |
| The same, 2 | 10.4 while I took goroutine profiles; 3.2 and 3.3 without | 12,000 goroutines on 0.8 cores, and apply was not behind. One `/livez` timed out in two of the runs |
| The same, 8 to 15, after the fixes | At most 8.7 | |
| 31085503, 1000007, 2 GiB | 22, 18 | One deletion of 300,000 keys, a third of them of 5 KB |
| The same, 8 and 9 | 12 and 22, then 7.5 and 6.8 | [A deletion was repeated](deletion-repeats-over-reclaimed-keys.md) |
| Nine other rounds that had failed, each alone | At most 3.3 | Their gaps needed the slow disk, less CPU or earlier rounds. In three, the client's reads had timed out and its writes had not, which is not explained |

The failed health checks had three causes: [resets](flood-resets-new-probe.md), [a full listen queue](health-checks-time-out.md) and [a flood of checks](health-flood-refuses-checks.md).
I also wrote a test of round 2 above with a quota of 0.2 cores. Its gaps were 0.7 s in 128 MiB and 3.4 s in 1 GiB, so it showed nothing, and was dropped.
