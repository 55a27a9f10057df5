# The tombstones of a reload exceeded the quota

**Found by** the tester of the cutover's fixes.

**How it showed.** A reload that replaced small values in a nearly full standby ended with `database space exceeded` each time, so the standby could not be promoted.

**Cause.** The deletions shared a batch with the first new keys, and a compaction at their own revision keeps their tombstones.

**Fix.** The deletions get their own batch, and the target is compacted past them before the next keys, also if those would fit beside the old ones. A member that measures its data in between still raises NOSPACE, which made the test fail under load, so such a reload disarms that alarm and repeats the batch.

**Cost.** Up to two more batches in such a reload, and up to 10 repetitions of a batch that does not fit.

**Tests.** `TestReloadFreesTheQuotaOfItsTombstones`, `TestReloadFreesTombstonesThatExceedItsAddedKeys` and `TestReloadDisarmsTheAlarmOfItsTombstones` in `follow`.
