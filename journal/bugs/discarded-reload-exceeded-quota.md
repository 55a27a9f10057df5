# `--discard-reload` exceeded the quota, and left no way to a promotion

**Found by** the recovery tester.

**How it showed.** A standby was 60% full, and its reload had deleted those keys. The command failed with `database space exceeded`, and the reload could not be finished afterwards.

**Cause.** It writes a second copy of those keys before it compacts, and checked no space. Its first batch raises the revision above the source's.

**Fix.** Members suspend the quota from the start of a reload until it has ended or is discarded. Both end with a compaction, whose result is known to fit. The command first measures its events against the disks, as a reload does, and disarms NOSPACE at its end. A reload therefore no longer compacts the earlier keys for the quota's sake.

**Rejected.** Compacting during the discard would delete the keys that it has yet to copy.

**Cost.** A standby can exceed its quota meanwhile, by what its disk has room for. The discard reads the earlier keys twice, and needs the answers of a majority.

**Tests.** `TestDiscardedReloadMayExceedTheQuotaUntilItsCompaction` in `follow`, and `TestReloadIsDiscardedOnlyIfTheEarlierKeysFitTheDisk` in `test/space`.
