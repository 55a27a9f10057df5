# Ranked lists yielded to short lists

- **Found by** the client tester, in the [fix that ranks long lists](lists-restart-forever.md). No release has it.
- **Symptom.** After four Gets with a limit and a compacted revision, lists of 10 MB beside steady short lists took 5 to 8 times as long. With a retention of 2 s they restarted indefinitely, which also kept the ranking active.

| Cause | Fix | Test |
|---|---|---|
| A rank postponed a load behind all others, also those of short lists, which have no rank | While a short list has a queued load, each turn that long lists would have without ranks goes to their lowest rank. The two loads exchange their positions | `TestRankedListsDoNotYieldToShortLists`: 88 s before, 11 to 14 s after, and 9 s without ranks |
| Any page at a compacted revision counted as a failure | It counts only if the compaction came during the page, or the member has recently sent an earlier page of that list | `TestOnlyPagesOfServedListsStartTheRanking` |

- **Rejected, by argument.** Ranks relative to the lowest active one give all long lists together only the share of that group.
- **Cost.** Without a queued load of a short list, the order is unchanged.
