# A standby began reloads that it could not finish

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A standby could not be promoted after its source was lost during a reload, or its quota was too small for both states. With a short retention it downloaded snapshots forever. A reload also dropped the uncompacted history, and could repeat a deletion.

**Cause.** The reload entered the phase *loading* first, and then asked the live source which keys were gone at the snapshot's revision.

**Fix.** The command sorts the file's keys and finds the removed ones at its compaction revision, checks the space, and keeps the file in `--work-dir` before it begins. If both states do not fit, it deletes the replaced keys first and compacts as it loads. `levee migrate` finishes from the kept file without the source.

**Cost.** A reload sorts the snapshot's keys and reads the target once. A standby that loses both its source and `--work-dir` during a reload still cannot be promoted.

**Tests.** `TestInterruptedReloadFinishesWithoutTheSource`, `TestReloadEndsAlthoughTheSourceHasCompactedItsSnapshot`, `TestReloadKeepsTheHistoryFromTheCompactionOn` and `TestReloadStartsOnlyIfTheSnapshotFitsTheQuota` in `follow`.
