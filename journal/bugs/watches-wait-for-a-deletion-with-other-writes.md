# All watches waited for a large deletion whose Txn had another write

**Found by** the tester of large deletions.

**How it showed.** Watches of other keys lagged by 1 to 2 s for each million deleted keys.

**Cause.** The store knew the keys of a revision only if that was one deletion. Otherwise the dispatcher read every event before it published the next revision.

**Fix.** At the end of a revision with a pending deletion, the `Writer` reads the other events, which it has just written, and keeps up to 16 ranges that contain all keys. It also keeps the interval of each deletion, whose keys ascend.
Watchers outside the ranges skip the revision, and a watcher of another write skips the interval. Lists and the quota meter use the same ranges. No result and no stored row changes.

**Cost.** Such a Txn reads its other events once more.

**Tests.** `TestOtherWatchersSkipALargeDeletionWhoseTxnHasAPut`, `TestWatchersOfTxnsWithLargeDeletionsEqualModel`, and `requireChangedKeys` in `TestPendingDeletionsEqualModel`.

**Still open.** A revoke has one range, from the lease's first key to its last (`TestWatchersBetweenTheKeysOfALargeLeaseSkipItsRevoke`). Finding its gaps takes a walk of the lease's rows, which apply must not do, and which expansion deletes meanwhile.
A stream sends one revision's fragments without interruption, so its other watches wait for a watch of the deleted keys.
