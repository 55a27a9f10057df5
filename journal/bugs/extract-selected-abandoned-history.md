# `extract` returned a revision of an abandoned history

**Found by** the recovery tester.

**How it showed.** A sole member went back to an old disk, and wrote revision R before the archive's next snapshot. `--time T --revision R`, with T in the new history, gave the old history's R. So did `--revision R` alone.

**Cause.** The newest snapshot below both R and T was in the previous chain. Only a revision that both chains had counted as ambiguous, and only against the chain of that snapshot.

**Fix.** `extract` reads the archive's chains first. A time selects one history, and the revision must be in it. Without a time, every revision before a new history ID is refused, and so is every one before a clone that lacked the archive's last write.

**The first fix was incomplete.** It took a new history ID for a harmless reboot unless the cluster was below the archive's last write, or had another. A rolled-back member that had compacted that write, or had repeated it, still got the abandoned history. No comparison can replace that test: the writes that differ can be compacted. Only the member could prove a reboot harmless, by recording the revision at which each history began.

**Cost.** After each reboot of a sole member, the earlier revisions need `--time`. The error names one. `--revision` reads two segments of each chain.

**Tests.** `TestRevisionBeforeAnUnverifiableRollbackNeedsATime`, `TestRevisionsBeforeARebootRemainRestorable`, `TestRevisionFromBeforeTheSnapshotOfANewHistoryIsRefused`, `TestRestoreAfterARollbackLeavesTwoHistories`, `TestCloneWithTheSameIDsAndOtherWritesStartsAChain`.
