# A reload deleted the writes that a restored source had lost

**Found by** the operations tester. It is fixed except for one case, in which no evidence is left.

**How it showed.** A standby refused a source that had gone back. After that source's next compaction, the restarted command reloaded, and deleted the only copy of 20 keys.

**Cause.** The refusal was stored nowhere, and a reload took every absent or newer key for a compacted change, even under another history ID.

**Fix.** The target records the source's history: Levee's history ID, etcd's Raft index minus its revision, which never falls within one history, or a mark after a divergence.
If that record contradicts the source, a reload replaces no key that it cannot compare. A successful comparison of all keys renews the record, so a source that gets its own disk back is followed again.
A reload also checks that each newer key's `create_revision` and `version` can follow the target's.

**Open.** An etcd goes back while no command runs, regains its earlier difference of index and revision, and passes and compacts the target's revision with keys that could follow the target's.
Its answers then equal those of an etcd that has deleted the lost keys. Only refusing every reload from etcd would exclude it, and then no command could be stopped across a compaction.

**Cost.** A standby that is behind the compaction of a single-member Levee source after that member's reboot needs a new target, although the disk may be current. A copy from etcd writes its record once a second.

**Tests.** `TestReloadKeepsTheKeysThatAnOldDiskOfTheSourceLacks` and `TestReloadRefusesVersionsThatCannotFollowTheTargets` in `follow`; `TestRefusedEtcdStaysRefusedAfterItsCompaction`, `TestReloadRefusesAnEtcdWhoseRaftIndexWentBack` and `TestRefusedEtcdReloadsAgainOnceItHasItsOwnDisk` in `test/migration`. `TestReloadRefusesAnEtcdThatWentBackWithoutATrace` shows the open case.
