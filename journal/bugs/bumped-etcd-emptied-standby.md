# A restored etcd made its standby delete keys

**Found by** the tester of the cutover's fixes.

**How it showed.** After `etcdutl snapshot restore --bump-revision --mark-compacted` from an old snapshot, a reload deleted the only copy of the later keys.

**Cause.** Such a source looks like one that has deleted the keys and compacted.

**Fix.** The restore leaves a revision without an event in etcd's database, which compactions keep. A reload refuses a snapshot that has one above the compaction revision of the target's last snapshot.

**Failed attempt.** A comparison with the target's revision missed a bump that was smaller than the lost history.

**Cost.** One more pass over the snapshot of a reload. A restore that has lost nothing is refused too.

**Tests.** `TestFollowerRefusesAnEtcdThatWasRestoredWithABump` in `test/migration`.
