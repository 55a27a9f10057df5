# A reload near the quota dropped history that the source had

**Found by** the operations tester, by reading.

**How it showed.** After a reload that no compaction had caused, reads at earlier revisions failed on the target only.

**Cause.** To free space, the reload compacted up to the target's former revision instead of the source's compaction revision.

**Fix.** It compacts only as far as the source has. The check of the quota already counts the rest. It costs nothing.

**Test.** `TestReloadNearTheQuotaKeepsTheHistoryThatTheSourceHas` in `follow`.
