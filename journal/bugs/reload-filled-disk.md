# A reload passed its space check and filled the disk

**Found by** the tester of the cutover's fixes.

**How it showed.** A standby without a quota began a reload of 91% of the limit that it reported, raised NOSPACE, and could not be promoted.

**Cause.** The check compared what a quota counts with all free space of one member. It omitted the margin, the reserve, the index, the replaced versions and the other members. With a quota, it ignored the disk.

**Fix.** A new request returns the disk space that a member has for Puts. The command asks each endpoint and each advertised URL. It starts a reload only if a majority of the voters has answered, and the added versions and tombstones fit the smallest answer beside the present data. A resumed reload compacts its tombstones and disarms their alarm, instead of refusing to run under it.

**Failed attempt.** An estimate from one member's status missed the other members, the tombstones, and a disk that fills before the quota. It remains for members of release 0.4.0.

**Cost.** The estimate assumes that keys do not compress, and counts no space that the reload frees, so it refuses some reloads that could have ended. A silent endpoint delays a reload by 2 s. A target whose majority is reachable at no address does not reload.

**Tests.** `TestReloadStartsOnlyIfItFitsTheDisks` in `test/space`; `TestReloadLeavesTheFreeSpaceThatATargetWithoutAQuotaNeeds`, `TestReloadNeedsTheSpaceOfAMajorityOfTheTarget` and `TestResumedReloadDisarmsTheAlarmOfItsTombstones` in `follow`.
