# After a restart, an idle watch of a range resumes as compacted

**Found by** a developer, as the remainder of [an earlier fix](idle-range-watch-resumes-as-compacted.md).

**Symptom.** clientv3's `naming` channel closed for good when its only member, or each member in turn, restarted after a compaction.

**Cause.** The set of keys that changed in compacted revisions was only in memory.

**Fix.** The member writes the set to `generation-N/changed-keys` before it lets the events be reclaimed, and records a pending compaction when it stops.
At a start it continues the scan at the end of the file, or at the store's compaction revision if a crash has left that behind. If those events are gone, it forgets the set.
The file is local and optional, so it needs no cluster format version. A snapshot or a restore starts a generation without it.

The watch tester found that a crash in the first physical compaction left no file. A start without one now writes an empty set.
Scanning from the store's floor instead was rejected, because the history of a restore can lack events of a revision. A snapshot's generation has no file until the next compaction or start.

**Cost.** One synced file of up to 220 KB for each compaction, for which reclamation waits. A stop waits for a running scan, at most 5 s.

**Tests.** `TestIdleRangeWatchResumesOnARestartedMember`, `TestEndpointWatchContinuesAfterACompactionAndRestarts`, `TestIdleRangeWatchResumesAfterACrashInTheFirstCompaction`, `TestSummaryIsStoredBeforeItsEventsAreReclaimed`, `TestStoredSummaryHidesNoChange`, `TestSummaryAheadOfItsStoreSkipsNoRevision`.
