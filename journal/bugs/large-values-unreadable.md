# Values that release 0.2.0 served could no longer be read

**Found by** comparing both builds on the same data directory, with the same flags.

**Symptom.** Release 0.2.0 returned a value of 9.5 MB in 128 MiB, of 30 MB in 256 MiB and of 50 MB in 512 MiB. Such values come from an import or from a larger budget.
The [limit of 1/16](budget-below-existing-data.md) refused all three. Below that limit, concurrent lists of 8 MB values had timed out in 128 MiB.

**Cause.** The limit was so low because a read made several copies that no pool covered:

| Path | Before | Now |
|---|---|---|
| The store | A read buffer and its copy | A single value stays in the read buffer |
| Lists | Each worker loaded a block ahead, without waiting for memory. The cache evicted it while its list waited for `list_send` | At a value above the cache's floor, the list continues without the cache, and reserves its piece before it reads |
| Watches | Each loader pinned a block, one read ahead, and the encoder made a further copy. Pages were allocated before the size was checked | One such block at a time, no read-ahead and no copy. The size is checked first |
| Compares, `HashKV` | A further copy | None |

**Fix.** With those changes, the limit is just above what `list_send` can hold, which also limited the ranges of release 0.2.0. That pool is now smaller by 0.1% of the budget or less.
A watch of that release had no limit but the OOM kill.

**Failed attempt.** The first version refused a value between the pool's size and the limit as retryable, so clientv3 repeated the call until its timeout. It now gets the error that states the budget.

Single runs in a cgroup, on a saturated machine, with five values and eight clients of each kind (gets, lists, watches and compares) at once: the peak of anonymous memory was 76 of 128 MiB with 9.5 MB, and 173 of 256 MiB with 33 MB.

**Still slow.** Watches of different such values displace each other's blocks, and each load advances them by only a few pieces. Of ten watchers of five previous values, all had their event within 25 s with 9.5 MB in 128 MiB.
With 30 MB in 256 MiB, only two had it after 100 s and 760 loads, at a peak of 162 MiB. Release 0.2.0 served two, and was OOM-killed.
In a later run, one such watcher took under a second, and ten took 89 s and about 1,470 loads of values.
The loader unpins a block as soon as its streams wait for their clients, and the next load evicts it. Keeping the pin until the message is sent would let one stalled client block every load.
A fix needs reads of a part of a value, and was not built. `TestWatchesOfDifferentOversizedValuesLoadEachOnce` is expected to fail, with about one load for each piece.

**Cost.** A list shares no blocks after such a value. Values within the member's own request limit take the same paths as before.

**Tests.** `TestValueThatTheSmallestBudgetCanSendIsReadable`, `TestReadLimitAllowsEveryValueThatCanBeSent`, `TestValuesAboveTheCacheSizeBypassTheCache`,
`TestValueAboveTheSendPoolStatesTheBudgetThatItNeeds`, `TestListChecksTheDataLimitBeforeItReservesMemory`, `TestEventsAboveTheCacheSizeAreLoadedOneAtATime` and `TestEventAboveTheDataLimitGetsNoPages`.
