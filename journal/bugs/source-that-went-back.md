# A migration followed a source that had gone back

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** After a restore of etcd, the target served a mixture of two histories. After etcd lost its directory, the command turned the target's Auth off and removed its leases.

**Cause.** etcd keeps its cluster ID in both cases. Only the start of a command compared the revisions, and a reload trusted the keys that the target had.

**Fix.** Each read of the revision or the auth revision requires that it has not fallen. A reload compares every kept key with the snapshot. Each start compares every key with etcd. An interrupted watch on etcd starts a new session, which drops the events that were spooled after it. The target stores a Levee source's history ID, and a new ID makes the command compare every key.

**Cost.** A start, and each restart of the etcd member in use, delays the copy by one comparison, so a cutover from etcd compares twice. If etcd compacts the target's revision meanwhile, the target reloads.

**Failed attempt.** Comparing the number of keys and the last 16 written ones missed a history that differed only in an earlier key.

**Tests.** `TestFollowerRefusesAnEtcdThatWentBack`, `TestFollowerRefusesAnEtcdThatWentBackWithTheSameLastWrites` and `TestWipedEtcdDoesNotRemoveTheTargetsUsers` in `test/migration`; `TestFollowerComparesEveryKeyAfterTheHistoryIDChanges` in `follow`.
