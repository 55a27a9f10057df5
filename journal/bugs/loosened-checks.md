# Checks of stalled clients had been loosened

**Found by** the reviewer of the tests' history. Each row says what a change had hidden, and what checks it now.

| Loosened | Now |
|---|---|
| Nothing failed if a stalled watcher lost its connection before its eviction, and so got no revision. The fault checker must accept `Unavailable`, which its faults cause | `stalled-watchers` and `stopped-watchers`, which have no faults, fail if a member closes any stalled connection. The test of 1,000 watchers keeps 512 MiB, because three members of 128 MiB admit only about 750 such clients |
| Stalled streams had to leave 10% of `watch_send` free, and later only one byte of a larger pool | 10% again. `TestStalledStreamsLeaveSendMemoryWhileListsFillTheirPool` has the former 500 and 2,300 streams, in what 512 MiB and 2 GiB leave beside lists |
| The watcher that a compaction must spare got 40 s instead of 5 s | The test starts with the default. It doubles that only after a cancellation in a round that took longer |
| A large revision was tested only with a pool too small to read it ahead | Also with the original pool, and a client that does not pause for long. Reading ahead for one that does is intended, and charged |
| The checker's observer got a window of 8 MiB after it was evicted | It only records the reference history, and keeps that window. `TestCPULimitedMemberEvictsNoWatcherWithASmallWindow` has 64 KiB. Its clients counted as the limit for at most 16% of a period, and an eviction takes 75% |
| The test that a stalled list ends alone was deleted | `TestStalledListEndsAloneWhenOthersNeedItsMemory`, which is expected to fail |

## Stalled watchers emptied their pool

The restored check failed: by its calculation, 2,300 stalled streams took 99.7% of what lists leave to `watch_send` in 2 GiB, after which their connections are closed without a revision.
A batch now shrinks with the fifth power of the pool's free fraction instead of the third; the fourth left 7.6%. The cost is smaller batches while that pool is partly full.

## Still open: a stalled response takes its connection with it

When others need its memory, the member closes the connection, which also ends that client's other calls with `Unavailable`. A status cannot overtake the unread data, and grpc-go has no call that resets one stream.
A reset could be injected in both directions. But only `REFUSED_STREAM` makes clientv3 retry, and that code promises that the call had no effect, which is false for a `Txn`. It was not built.

## A count that depended on speed

The overload cases compare the members' evictions with those that clients saw. On a saturated machine, 18 of 1,258 were missing: a watcher that has resumed can be evicted again, and left after a few events without reading that status.
It now cancels its watch, and reads until the confirmation or the status.
At first it only counted that status. It now records the events before it, so a revision that is too low or too high is a violation, as for any other eviction (`TestRevisionOfAFinalEvictionIsChecked`).

## A limit that was no longer exact

When the limit of 64 range Txns came to apply [only during a backlog](stale-estimate-floods-apply.md), `TestUnappliedDeletionsOfEmptyRangesAreLimited` accepted a refusal of any of 3,000, and no longer canceled them.
It now waits for the backlog, and requires that exactly 64 are proposed and keep their slots when canceled. `TestRangeTxnsAreLimitedOnlyDuringABacklog` requires the backlog after 1 s of a fake clock.
