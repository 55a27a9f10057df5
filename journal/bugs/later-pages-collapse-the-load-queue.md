# A burst of later pages stopped all lists

- **Found by** the core tester. It was a regression of [the fix for slow clients](slow-clients-hold-list-slots.md), and was never released.
- **Symptom.** After a pause of 3 s, a member with 2,500 paginated lists served 14 to 79 pages/s instead of 312, and did not recover. A short list waited for over 71 s.
  2,000 simultaneous later pages had the same effect. So had 250 lists beside 300 clients with short timeouts, in 256 MiB.
- **Cause.** Later pages overdraw their slots, so the slots no longer limited the queued loads. Each choice of a load recounted the followers of every queued load
  against every cursor and hint, under the cache's mutex. Overdue loads started in the order of arrival, ahead of short lists. The loads of canceled lists stayed queued.
- **Fix.** Loads wait in one queue for each tenant, kind and rank, and only the 512 oldest of each compete. Recounts have a budget, and skip overdue loads.
  The next load of the short lists lets only one of the long lists go first. A cursor that closes leaves its queued loads, unless they read ahead for its next page. A load without a requester is dropped.
- **Not done.** A limit on the overdraft would let slow clients delay later pages again.
- **Cost.** Beyond 512 queued loads, the later ones are not ordered for sharing. The simulated storms read as much as before.
  Queueing a load and selecting its read points still visit every cursor and hint, once for each load. 2,000 simultaneous lists got 6,867 pages in 20 s, against 98 before and 7,973 with 0.4.0.
- **Tests.** `TestChoiceOfALoadHasABoundedCost`, `TestShortListWaitsForNoBacklogOfLaterPages` and `TestLoadsOfCanceledListsAreDropped`.
