# The documented rollback could reuse revisions

**Found by** the reviewer who listed the promises, by reading.

**Symptom.** To go back after an upgrade, the manual said to restore with the old release, `--bump-revision` and `--mark-compacted`. The changelog of 0.4.0 says that this flag of 0.3.0 can reuse revisions: a sum ahead of the clock makes the next recovery start below revisions that clients have seen.

**Cause.** The steps were copied from etcd's. Since 0.3.0 a plain restore raises the revision to the clock, and needs no flag.

**Fix.** The manual now prescribes a plain restore, and says to keep the backup for as long as a rollback is possible. The old binaries cannot be changed. It costs nothing.

**Test.** `TestRollbackAfterAnUpgradeReusesNoRevision` follows the steps twice with one file, for 0.3.0 and 0.4.0, and keeps the witnesses and cluster records that 0.5.0 wrote. The former steps were not run.
