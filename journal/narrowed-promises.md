# The promises that 0.4.0 narrowed

A comparison of the manuals of 0.3.0 and 0.4.0 found 14 promises that had become weaker. This is what 0.5.0 does about each.
The verdicts come from reading the manual beside the named tests and reports.

## Restored

| Promise of 0.3.0 | Evidence |
|---|---|
| Overload gives retryable errors. A write does not end with `Internal` | [The bug report](bugs/stalled-write-ends-with-internal.md) |
| A stream ends with the compacted error unless it had been sent | `range-consistency` in [guarantees.md](../docs/guarantees.md#promises) |
| A watch gets fragments only on request | [watches.md](../docs/watches.md#eviction): an oversized revision cancels the watch instead |
| After the faults, no member exits or is reported as diverged | `recovery` and `convergence`, which `levee-bench verify` checks |
| Later pages wait for no slot, slow clients delay no short list, and only an empty result has a chunk without keys | [lists.md](../docs/internals/lists.md#how-a-range-is-served) |

## Open, with a test

| Promise of 0.3.0 | Test |
|---|---|
| A verified, connected majority serves, also with a demoted voter | `TestMajorityWithAReturnedDemotedVoterServes`. [No rule](voter-demotion.md) serves both there and after a reboot beside a dead voter |
| No unrelated cluster suspends a restore | `TestUnrelatedClusterThatDialsAReusedAddressSuspendsNoRestore` |

## Not restored

| Promise of 0.3.0 | Why it stays as in 0.4.0 |
|---|---|
| Every stalled stream is evicted, and one that lags by 60 s | An eviction ends all watches of a stream, and so [opens barriers](watch-eviction.md). A watch that is not evicted misses nothing. If a compaction overtakes it, it is told its last delivered revision, which is what a slow watcher is owed |
| Stale files of 0.1.0 and 0.2.0, and abandoned restores, are inside the fault model | A replaced process and an abandoned restore are fixed. What remains [cannot be detected](fault-model.md) |
| A member never deletes data to make room | Without that, a full member never returned. It [discards its copy](data-replacement.md) only while a majority has every committed entry |
| Leases have a fixed reserve, and expire at the next check | The reserve would limit 2 GiB to under a sixth of the leases that 0.4.0 allows. Expiry waits up to 5 s only for a renewal that may be in the member's input, so no lease ends early |
| Rolling upgrades work from every release, and a leader may pause for 1 s | The data of every release opens, and 0.1.0 and 0.2.0 upgrade through 0.3.0. They [lack the recovery protocol](minimum-peer-format.md) of later members. A faster failover loses no write |
| The cluster ID changes whenever revisions were lost | That was not true in 0.3.0: no member can notice that all disks went back. `history_id` reports the case that a sole member can suspect |
| Events are coalesced only at high rates | The delay is at most 100 ms either way, and no event is lost or reordered |

## Contradictions

The same comparison found 21 statements that another page, or the program, contradicted. Three were resolved in the program: `Internal`, unrequested fragments, and evictions without a status up to 8,000 stalled connections.
The alert for a backup that never started was corrected in the shipped rules. The others were errors of the manual, which now states the exception beside the rule.
