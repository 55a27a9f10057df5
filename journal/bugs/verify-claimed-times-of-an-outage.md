# `backup verify` printed times that `extract` refused

**Found by** the backup tester.

**Cause.** An interval included the outages of `levee backup`. Before a gap, it ended with its last segment, which can be long after the cluster's last answer.

**Fix.** It lists the outages above 3 s that the segments record, and ends an interval at its last complete time mark.

**Limit.** `--time` can still refuse a shorter period without marks, and one in which a standby was behind. Its error names a `--revision`.

**Cost.** One optional JSON field, and a line for each outage.

**Tests.** `TestTimeInsideAnOutageIsRefusedAlthoughNoKeyHasChanged`, `TestIntervalEndsWithItsLastCompleteMark`.

**Without the fix.** If `verify` lists no outage and ends an interval with its segment, both tests fail.
