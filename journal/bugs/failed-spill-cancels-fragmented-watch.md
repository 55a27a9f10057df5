# After a failed spill, a compaction canceled a watch between two fragments

**Found by** the transport tester, as a regression of [an earlier fix](failed-spill-delays-reclamation.md). It was in no release.

**Symptom.** A watch with `fragment` was paused inside a revision, on a full disk. After a compaction it got the first fragment, and then its cancellation.

**Cause.** The copy in memory held only the current message, but ended the pin that the later fragments needed.

**Fix.** The member copies every remaining fragment, each as one piece. If they do not all fit, it discards the copy and keeps its pin, as 0.4.0 does.
At first it copied only a revision's last message, so such a watch delayed reclamation by up to 10 minutes.

**Cost.** The memory of the remaining fragments, within the same share of `watch_send`.

**Tests.** `TestCompactionAfterAFailedSpillCancelsNoWatchBetweenFragments`, `TestFragmentsFollowAFailedSpill`, `TestPausedFragmentedWatchWithoutASpillDelaysNoReclamation`, `TestStreamThatEndsReleasesItsCopiedFragments`.
