# A member with too small a budget for the existing data was killed

**Found** by reading, after [the fix for unequal budgets](unequal-budgets.md), and by the tester of the operator's tools.

**Symptom.** A member of 128 MiB joined a cluster of 24 GiB members, or restarted on the data of one. These are single runs without a cgroup, with the peak of anonymous memory:

| Data | Reached it by | Before | After |
|---|---|---|---|
| Values of 60 MiB | Its own log | 310 MiB, and 979 with three readers | Exits at 7 MiB |
| The same | The leader's log | 356 MiB | Refuses the entry, at 12 MiB |
| The same | A snapshot, and three readers | 1,341 MiB | The reads fail, at 18 MiB |
| 100 keys of 1.4 MB | The leader's log | 458 MiB | Exits at 19 MiB |
| 1.2 million leases before, 400,000 after | Its own log before, a snapshot after | 148 MiB | Exits at 55 MiB |

**Cause.** Every limit applied where a request enters the cluster. Only the opening of the index looked at what already exists.

**Fix.** `budget.DataLimit` is checked before each allocation whose size the data decides: a peer's message, a log entry, a value, a block of the value store, a key and a lease timer.
The table metadata is checked at each Put of a long key. The error states the budget that the data needs, and nothing is deleted. Lease timers above their fixed share are charged to the ledger.
The recovery of the log verifies entries without loading them. A size that no checksum has covered yet is verified first, so that damage is still reported as corruption.

**Failed attempts.** Limiting a value's decoded size everywhere would stop a member at a compressible value that the cluster admits by its compressed size.
With table metadata of up to 36% of the budget, keys of 250 kB reached 111 MiB before the exit, so the limit is 32%.
The first version allowed values of 1/22 of the budget, and checked the metadata after each flush. The reviewer of the storage changes showed that it stopped members which release 0.2.0 had run:
at an imported value of 6.5 MB, and at the deletion of long keys. Now only a Put fails, background work takes values of 1/12, and reads 1/16. With 1/12, 40 readers reached 127 MiB.

Rejected: storing the largest size ever written needs a format change, and would forbid a lower budget even after that value is deleted.

**Cost.** Such a member exits, or stays behind, where it might have survived with few clients. A stored value is only noticed when something needs it, so the exit can come long after the start.

**Tests.** `TestSmallMemberRefusesTheLogOfALargeOne`, `TestSmallMemberDoesNotLoadAStoredValueOfALargeOne`, `TestLeasesAboveTheDataLimitAreNeitherAppliedNorLoaded`,
`TestStoreFailsWhenAppliedKeysExceedTheDataLimit`, `TestEntryAboveTheDataLimitIsVerifiedButNotLoaded` and `TestBlocksAboveTheDataLimitAreNotLoaded`.

Later changes narrowed these limits: [merges](merge-of-oversized-value.md), [reads](large-values-unreadable.md) and [the opening of the index](oversized-index-does-not-reopen.md).
