# Independent checks of 0.6.0's first changes

**Problem.** Overlapping rounds, reads that followers confirm, the demotion of two voters, admission by time, the latest table, the key index, catch-up segments and the spreading of lists were each tested alone. Someone who wrote none of them ran them together, under faults.

**Result.** No run showed a lost write, a wrong answer, a crash or a member above its budget. One defect was found and is fixed. The load average was 60 to 160 on 32 cores, so this page has no timings.

## What the changes can break

| Promise | Changes |
|---|---|
| `durability`, `recovery` | Overlapping entries, two demoted voters, the copier's lag, the key index and its conversion |
| `linearizability` | Reads that followers confirm, the latest table |
| `range-consistency`, `convergence` | The key index, refused pages, members of 0.5.0 |
| `watch-delivery`, `watch-eviction` | Segments, cached previous values, stream callbacks, refused streams |
| `retryable-errors`; a refused write has no effect | Admission by time |
| `memory-budget` | Every new table and cache, resizing |
| `lease-lifetime`; locks are released | Admission by time |

## Runs

The record is a history of every call and response, which is checked against a model of the store. Its checker and the storage, deletion and range checkers are separate programs that are not in this repository.

| Commit | Run | Result |
|---|---|---|
| 2ecddc36 | `levee-bench verify --members 5 --learners 1 --round-trips 30ms,50ms,70ms --extra-writers 50 --duration 4m --seed 6101` | Passes |
| 8711390d | `levee-bench verify --members 5 --round-trips 10ms,20ms,30ms --faults zone-loss,old-disk,reboot,replace-process,bridge-partition,kill-all --duration 2m --seed 6102` | Passes |
| 2ecddc36 | The protocol's random and demotion schedules, 1,500 each from seed 700001 | Pass |
| 2ecddc36 | Record with Auth, the gateway and delayed links: five voters and a learner under all faults; 0.5.0 beside 0.6.0; two demoted voters with reboots. 235,000 calls | No wrong answer; see the reports below |
| eb6ddcdc | Record with old watches on segments and resizing; a rolling upgrade under faults. 231,000 calls | No violation |
| a6779190, b29393fe | Record of rolling upgrades under all faults, with CPU limits, at 128 MiB. 176,000 calls | No wrong answer |
| b29393fe | Record under overload, with one member on 0.15 cores. 90,000 calls, over 3,900 refused writes | None of those was applied |
| 8711390d | Record with all faults and old watches. 145,000 calls | No wrong answer |
| 2ecddc36, b82da070, a6779190 | Storage checker: kills, power loss, EIO, ENOSPC, full and wiped disks | Passes 3 of 3 |
| b82da070 | The same across an upgrade from 0.5.0, with kills and power loss | Passes 10 of 10 |
| b82da070, a6779190 | Large deletions: three upgrades from 0.5.0 with 22 snapshots, and one run with power loss. Random ranges with 48 restarts | Pass |
| 2ecddc36 | One member of 0.2.0 to 0.5.0 starts as 0.6.0, and then as the next release of a rolling upgrade | Serves its data |

The conversion of the key rows is short at these sizes, and no run shows that a fault fell inside it.

The scripts that reproduce earlier bugs on real processes:

| Group | Commit | Hold | The others |
|---|---|---|---|
| Lost data | 2ecddc36 | 6 of 10 | Four roll from 0.3.0. With 0.5.0 in its place they hold at 3f45b213 |
| Overload | 3f45b213 | 18 of 18 | |
| Storage and ranges | b82da070, one at 8711390d | 18 of 18 | |
| Clients | b29393fe | 30 of 34 | Three lacked Patroni or npm's `etcd3`. One failed once; see below |
| Access | b29393fe | 23 of 24 | One lacked Patroni |
| Archives | b29393fe, four at 8711390d | 20 of 20 | |
| Cutover | b29393fe | 52 of 55 | One fails on 0.5.0 too, one needs a member before 0.5.0, and one could not build etcd 3.5 without a network |

## The defect

Under write overload, 26 of 186 deletions of a lock's key got `too many requests`, and their sessions kept renewing the keys. 0.5.0 refused none. The connection's reader refused the call before its request was read, so the exemption for locks never saw it. After 7c498540, 0 of 176 were refused.

## Reports that were not counted as defects

- A restored cluster refuses old JWTs, and a tenant's `--max-watchers` cancels grpc-proxy's watches as compacted. 0.5.0 documents both.
- An idle member still holds segments, and for a minute the records of refused pages.
- The checker took a progress line of `levee snapshot status` for its JSON output.
- A renewal through the gateway never returned in the client. Its member was killed 70 ms after the call began, and the next process had no handler for it.
- **Not explained:** an anonymous read got no answer in 14 s, while two voters were demoted and the links among the other three failed. The request timeout is 7 s. It was seen once, and not tried on 0.5.0.
- **Not explained:** three Puts of the Go client failed 27 s into the pause of a follower, at a load average of 160. One repetition each on 0.6.0 and 0.5.0 had none.

Of 34 defects that were planted into a record, the checker missed one in the first trial and three others in the second, probably because the round had no call of that kind. The last round of each trial was therefore not checked.
The runs did not find the stalled `prev_kv` watch that 338f1995 fixes.

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestStacksOfEndingStreamsAreCharged` | As strict, except for the 64 workers whose stacks no stream pays for |
| `TestWatchOfEtcd3gwOutlivesAStall` | Stricter |
| `TestPromotionDuringACutoverKeepsTheFence` | Same assertions. It sends the promotion's request itself, because the command now refuses earlier |
| The leader's hung, slow and full disk beside a member of format 3 | Deleted with that format. They run again at the current one. There, as in 0.5.0, an exhausted leader stays while only one of three voters has space |
| The upgrade tests | They lost the only check that the snapshot of an uncompared store has no vote; `TestSnapshotOfAnUncomparedStoreIsInstalledAsACopy` has it now. No test starts a member with 0.6.0 by mistake and then with 0.5.0 |
| `TestUnappliedDeletionsOfEmptyRangesAreLimited` | **Its successor is weaker:** it allows about 1,000 such unapplied deletions instead of 64 during a backlog, and the window can grow. The scripts of large deletions hold |
| `TestFirstDeletionSkipsARunOfDeletedKeys`, an expected failure | **Its successor flushes first,** so it says nothing about the deleted keys in a recent table |

## Next

- Repeat the record and the storage checker on the final build, with a store that takes seconds to convert.
- Reproduce the anonymous read without an answer.
- Fill a range with unapplied Puts, send a full window of deletions for it, and measure the pause of other writes beside 0.5.0.
