# Some stops and gaps of an archive raised no alert

**Found by** listing the ways in which an archive can stop or get a gap, and evaluating the shipped rules for each. CI had skipped that test, because it lacked `promtool`.

| No alert | Cause | Fix |
|---|---|---|
| A gap before a restart | Only the process had its time | Each segment has it, and the rule looks back for an hour |
| Another program deletes objects | Only `verify` looked for them | The command checks the listing at its start and before each snapshot |
| A crash loop that is scraped every 2 to 5 minutes | Too often for one rule, and too rarely for the other | Both use 5 minutes |
| The command never starts, or stays down for a day | The rule needed a recent sample | It also uses `up` of a job whose name has `levee` and `backup` |

**Cost.** One more listing for each snapshot.

**Tests.** `TestAlertsFireOnlyForProblems`, `TestGapIsStillReportedAfterARestart`, `TestDeletedObjectsAreReportedAsAGap`.
