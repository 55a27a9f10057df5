# `extract` returned a revision of an abandoned history

**Found by** the recovery tester.

**How it showed.** A sole member went back to an old disk, and wrote revision R before the archive's next snapshot. `--time T --revision R`, with T in the new history, gave the old history's R. So did `--revision R` alone.

**Cause.** The newest snapshot below both R and T was in the previous chain. Only a revision that both chains had counted as ambiguous, and only against the chain of that snapshot.

**Fix.** `extract` reads the archive's chains first. A time selects one history, and the revision must be in it. Without a time, every revision before a known rollback is refused. The writer records that the cluster lacked the archive's last write, for a new history that has passed the old one.

**Cost.** After a rollback, all earlier revisions need `--time`, because nothing shows where the histories part. The error names one. `--revision` reads two segments of each chain.

**Limit.** If the new history has passed and compacted the archive's last write, the rollback looks like a reboot. `--revision` alone then gives the archived history, and `--time` still selects correctly.

**Tests.** `TestRevisionFromBeforeTheSnapshotOfANewHistoryIsRefused`, `TestRestoreAfterARollbackLeavesTwoHistories`, `TestCloneWithTheSameIDsAndOtherWritesStartsAChain`.
