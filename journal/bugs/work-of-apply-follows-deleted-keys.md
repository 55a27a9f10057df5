# Four cases in which apply still visits every key

**Found by** the tester of large deletions. Each delays other writes, and changes no result.

## A reused lease ID

**Cause.** Lease rows have no versions, so the first Put with an ID that was granted again makes apply write all rows of its pending revoke.

**Fix, in part.** Such a Put now waits on its member, before it is proposed, until that member has written the rows (`TestPutWithAReusedLeaseIDWaitsOutsideApply`).

**Cost.** That Put is refused with `too many requests` after 5 s.

**Still open** (`TestPutWithAReusedLeaseIDLeavesItsRevokePending`). Apply does the remaining work on a member whose expansion is slower, or if the Put's member has not applied the grant.
Skipping detachments [raced with the Writer's batch](../pending-deletions.md#what-was-not-obvious), and a lost lease row would keep a revoked key. A grant number in the lease rows would remove the case, but changes the index.

## Open, and not attempted

| Test | Why |
|---|---|
| `TestApplyCountsNoPendingKeyForALaterWriteOfTheTxn` | The later write's sub-revision is the count, and is in the state hash and the row keys. Leaving a gap instead changes the stored result of apply, and every reader of pending events assumes none |
| `TestOneRangeCompareOfATxnWithWritesHasABoundedCost` | The outcome depends on every key of the range. Only a limit, which would reject Txns that succeed today, or minima and maxima for each range of the index can avoid the walk |
| `TestFirstDeletionSkipsARunOfDeletedKeys` | Whether the revision rises depends on the first live key, and the index has no summary of live keys. Each member learns a run from its first walk. A walk before the proposal would prepare only that member |
