# After a failed spill, a compaction canceled a watch between two fragments

**Found by** the transport tester, as a regression of [an earlier fix](failed-spill-delays-reclamation.md). It was in no release.

**Symptom.** A watch with `fragment` was paused inside a revision, on a full disk. After a compaction it got the first fragment, and then its cancellation.

**Cause.** The copy in memory held only the current message, but ended the pin that the later fragments needed.

**Fix.** Only the last message of a revision is copied. Otherwise the member keeps its pin, as 0.4.0 does.

**Cost, and open.** Such a watch delays reclamation by up to 10 minutes again. A copy of all remaining fragments would avoid that, and was not attempted.

**Tests.** `TestCompactionAfterAFailedSpillCancelsNoWatchBetweenFragments`, `TestFragmentsFollowAFailedSpill`. `TestPausedFragmentedWatchWithoutASpillDelaysNoReclamation` is expected to fail.
