# A standby could not serve after it lost a reload's snapshot

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** With both the source and `--work-dir` lost during a reload, `promote` refused for good.

**Cause.** The target did not record its last complete revision, and most reloads compacted it.

**Fix.** The target records that revision, and a reload compacts it only if the quota requires that. `promote --discard-reload` deletes the keys that the reload has written, writes the replaced and deleted ones again, and compacts. It needs a flag because finishing the reload loses fewer writes.

**Cost.** The restored keys get a new `mod_revision`, since the store cannot remove revisions. Clients list again.

**What remains.** A reload that needs over half of the free quota, or over a quarter for its tombstones, compacts the earlier keys to make room. Nothing then has them. Refusing such reloads would leave a standby that is over a third full unable to follow again.

**Tests.** `TestStandbyIsPromotedAfterLosingItsSourceAndItsWorkDirectoryInAReload` in `follow`. `TestStandbyIsPromotedAfterLosingAReloadThatReplacesItsData` shows what remains.
