# A reload that was checked filled the disk

**Found by** the tester of the cutover's fixes.

**How it showed.** A standby without a quota accepted a snapshot of 91% of its reported limit, raised `NOSPACE` before the end, and could not be promoted.

**Cause.** The limit of such a target is its size plus all free space. A member refuses Puts earlier, and stores more than a quota counts.

**Fix.** Without a quota, the added data must fit beside the old, with its keys three times, a quarter for merges, and the member's margin.

**Cost.** A reload that would fit only in place of the old data is refused. The check is an estimate for the one member that answers.

**Tests.** `TestReloadLeavesTheFreeSpaceThatATargetWithoutAQuotaNeeds` in `follow`.
