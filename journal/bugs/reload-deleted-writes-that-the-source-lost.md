# A reload deleted the writes that a restored source had lost

**Found by** the operations tester.

**How it showed.** A standby refused a source that had gone back. After that source's next compaction, the restarted command reloaded, and deleted the only copy of 20 keys.

**Cause.** The refusal was stored nowhere, and a reload took every absent or newer key for a compacted change, even under another history ID.

**Fix.** The target records the source's history: Levee's history ID, etcd's Raft index minus its revision, which never falls within one history, or a mark after a divergence.
If that record contradicts the source, a reload replaces no key that it cannot compare. A successful comparison of all keys renews the record, so a source that gets its own disk back is followed again.
A reload also checks that each newer key's `create_revision` and `version` can follow the target's.

An etcd can go back and leave no trace in its keys or its Raft index. Its term is no evidence either: after a return to an old disk, the next election uses a term again. It cannot go back without a restart, however.
A reload that replaces keys therefore needs a member whose process has run since the last comparison, by the start time in its metrics, or the operator's `--assume-source-had-revision`.

**Cost.** A standby that is behind the compaction of a single-member Levee source after that member's reboot needs a new target, although the disk may be current. A copy from etcd writes its record once a second. It needs the operator if all members restart and etcd compacts before the next comparison, and for each such reload with a new `--work-dir` or without `/metrics`.

**Tests.** `TestReloadKeepsTheKeysThatAnOldDiskOfTheSourceLacks` and `TestReloadRefusesVersionsThatCannotFollowTheTargets` in `follow`; `TestRefusedEtcdStaysRefusedAfterItsCompaction`, `TestReloadRefusesAnEtcdWhoseRaftIndexWentBack`, `TestRefusedEtcdReloadsAgainOnceItHasItsOwnDisk`, `TestReloadRefusesAnEtcdThatWentBackWithoutATrace` and `TestReloadFromARestartedEtcdNeedsTheOperatorsAssumption` in `test/migration`.
