# A compaction at the first skipped revision hung a standby

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** `levee migrate` stopped copying, and a cutover never ended.

**Cause.** The command learns the compaction revision from a canceled watch. At that revision Levee refuses a read, but accepts a watch.

**Fix.** Any later response of the watch means that there is no compaction to copy.

**Cost.** None.

**Tests.** `TestStandbyFollowsACompactionInsideAGap` in `follow`.
