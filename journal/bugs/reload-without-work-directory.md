# A standby could not serve after it lost a reload's snapshot

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** With both the source and `--work-dir` lost during a reload, `promote` refused for good.

**Cause.** The target did not record its last complete revision, and most reloads compacted it.

**Fix.** The target records that revision, and no reload compacts it. `promote --discard-reload` deletes the keys that the reload has written, writes the replaced and deleted ones again, and compacts. It needs a flag because finishing the reload loses fewer writes.

**Cost.** The restored keys get a new `mod_revision`, since the store cannot remove revisions. Clients list again.

At first, a reload near the quota still compacted the earlier keys. Members now [suspend the quota](discarded-reload-exceeded-quota.md) instead.

**Tests.** `TestStandbyIsPromotedAfterLosingItsSourceAndItsWorkDirectoryInAReload` and `TestStandbyIsPromotedAfterLosingAReloadThatReplacesItsData` in `follow`.
