# Ranked lists yielded to short lists

- **Found by** the client tester, in the [fix that ranks long lists](lists-restart-forever.md). No release has it.
- **Symptom.** After four Gets with a limit and a compacted revision, lists of 10 MB beside steady short lists took 5 to 8 times as long. With a retention of 2 s they restarted indefinitely, which also kept the ranking active.

| Cause | Fix | Test |
|---|---|---|
| A rank postponed a load behind all others, also those of short lists, which have no rank | Between two loads of short lists, a turn that long lists would have without ranks goes to their lowest rank, unless a list of that rank or a lower one waits to send. The two loads exchange their positions | `TestRankedListsDoNotYieldToShortLists`: 88 s before, about 14 s after, and 9 s without ranks |
| Any page at a compacted revision counted as a failure | It counts only if the compaction came during the page, or the member has recently sent an earlier page of that list | `TestOnlyPagesOfServedListsStartTheRanking` |

- **Failed attempts,** in the simulations. With every such turn exchanged, two clients of short lists stopped the convergence: 2 to 29 of 48 lists finished. `TestListsThatTogetherExceedTheRetentionFinish` now has that case.
  The last pages of long lists counted as short lists, which caused five times the restarts; a list now remembers that it was long. With exchanges only for the lowest active rank, the first test took 50 s.
- **Cost.** Without a queued load of a short list, the order is unchanged.
