# A member's own catch-up evicted a watcher that read faster than the writes

- **Found by** the watches tester as a lead, and reproduced by the core tester.
- **Symptom.** With a lag timeout of 2 s, a watcher that processed 7,500 events/s at 5,000 writes/s was evicted as lagging after its member was paused for 100 s.
- **Cause.** The backlog was measured against the revision of the member, which rose at the rate of its replay.
- **Fix.** The periods of the lag rule restart while the member is over an eighth of the lag timeout behind its leader. The [probe for
  stalls](silent-watch-on-stalled-member.md) measures that.
- **Rejected.** The first version ended the lag as soon as a probe was applied. The writes made during that probe were still to be replayed, and the watcher was evicted then.
- **Cost.** A slow watcher on such a member is evicted later.
- **Test.** `TestNoStreamIsLaggingWhileTheMemberCatchesUp` and `TestLagEndsOnlyWithAFastProbe`.
- **Later.** The lag rule, this exception and its tests were deleted with [the later eviction rule](../watch-eviction.md).
