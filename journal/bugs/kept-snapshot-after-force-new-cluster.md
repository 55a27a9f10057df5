# After `--force-new-cluster`, a reload's kept snapshot was ignored

- **Found by** an operator tester, by reading.
- **Symptom.** A standby that had lost its source and its quorum in a reload waited for the source, although `--work-dir` had the snapshot.
- **Cause.** The file's name has the target's cluster ID, which that flag changes.
- **Fix.** The command names the file and its new name. It does not use it unasked, because targets can share the directory, and a kept snapshot's history is not checked again.
- **Cost.** The operator must rename the file and run the command again, and must know that the file is this target's. One listing of `--work-dir` if the expected file is missing.
- **Test.** `TestKeptSnapshotFinishesAReloadAfterForceNewCluster`.
