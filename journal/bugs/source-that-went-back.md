# A migration followed a source that had gone back

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** After a restore of etcd, the target served a mixture of two histories. After etcd lost its directory, the command turned the target's Auth off and removed its leases.

**Cause.** etcd keeps its cluster ID in both cases. Only the start of a command compared the revisions, and a reload trusted the keys that the target had.

**Fix.** Each read of the revision or the auth revision requires that it has not fallen. A reload compares every kept key with the snapshot. A start, and each resumed watch on etcd, compares the number of keys and the last 16 written ones. The target stores a Levee source's history ID, and a new ID makes the command compare every key.

**Cost.** Each start counts the keys of both clusters. An etcd that has passed the target's revision again, with the same number of keys and the same last writes, is detected only by the cutover. Comparing every key after each restart of a member would stop the copy for minutes.

**Tests.** `TestFollowerRefusesAnEtcdThatWentBack` and `TestWipedEtcdDoesNotRemoveTheTargetsUsers` in `test/migration`; `TestFollowerComparesEveryKeyAfterTheHistoryIDChanges` in `follow`. `TestFollowerRefusesAnEtcdThatWentBackWithTheSameLastWrites` shows what remains.
