# After a promotion, `--time` omitted the writes that the standby had lacked

**Found by** the tester of the operator's tools.

**Cause.** The first mark after the promotion had the same revision and a current time, so it covered the whole idle interval.

**Fix.** Such a mark covers no earlier time. A promotion ends a segment, and the head records whether the cluster was a standby. That costs one segment.

**Test.** `TestArchiveOfAStandbyIsOnlyAsCompleteAsTheStandby`.
