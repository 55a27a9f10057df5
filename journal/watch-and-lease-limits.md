# Which limits of watches and leases are bugs

Each behavior below was compared with the promises in [guarantees.md](../docs/guarantees.md), by reading unless a figure is given.

## Behaviors that break no promise

| Behavior | Reason |
|---|---|
| A lease never expires while leaders change more often than its TTL | Renewals are not in the log, so only a full TTL is safe for a new leader. etcd does the same, and the README's limits say so |
| A renewal succeeds shortly after the deadline | It succeeds only if no removal is decided, so the keys exist and then last a full TTL. Refusing it would lose them |
| clientv3 drops an eviction's error if its caller does not take it in 250 ms, and drops its queued events | The member has sent both, and cannot see the caller's channel. The channel closes, and no event is skipped by a watch that resumes after the last one processed |
| Idle watchers are cancelled as compacted after their member is killed | clientv3 resumes at its last event, and the error is explicit, as on etcd. Progress responses that nobody asked for would reach callers that expect an event in each response |
| Automatic compaction ends a list after a wait of 5 minutes | The list gets the compacted error. An unlimited wait would let overlapping lists fill the disk |
| Clients behind one load balancer are refused when their member fails and the others are full | The refusal is retryable, and admitting them would exceed the budget. Their leases last one TTL after the last acknowledged renewal |
| A write is applied, but fails with `response is too large` or `request timed out` | Only four errors promise that nothing was applied, and `convertAppliedError` gives none of them. The first says that the write was applied (`TestWriteWithAnOversizedResponseIsAppliedOnceAndReportsThat`), and etcd has the same limit of 2 GiB. Refusing it beforehand would make every member read the results during apply. Success without the results would be a wrong answer |
| After a restore behind grpc-proxy, `Mirror` passes one response of the new cluster to `View.Apply` | It then sees the cluster ID, and calls `Reset` before any `Commit` |
| A stalled list loses its whole connection when others need its memory | Its unsent bytes are in the transport and the socket, and a status would queue behind them. Every call of the connection gets `Unavailable` |

## Checks that were once loosened

| Check | Finding |
|---|---|
| The fault checker accepts `Unavailable` as the end of any watch | It must, because it kills and stalls members. The overload cases `stalled-watchers` and `stopped-watchers` require a revision for every eviction. Five members of 2 GiB, in a storm of scale 0.04, gave 1,000 of 1,000 TLS watchers their exact revision after a stall of 60 s, in five groups and with three window sizes |
| `TestBatchLimitLeavesMemoryForOtherStreams` no longer fits 500 stalled streams in 10 MiB | That cannot be restored: a stream's queue of 32 KiB alone makes 16 MiB, and the formula gives 21 MiB. The present cases use 83 to 95% of their pools, so they have little slack |
| `TestCompactionAtNewestRevisionSparesCurrentWatcher` has a grace of 40 s instead of 5 s | With 5 s it would test the machine's speed. A watcher that is further behind gets the compacted error |
| `TestLargeRevisionTakesBoundedMemory` has a pool too small for read-ahead | Read-ahead is charged to the pool, and is what lets an eviction inside a message name its revision. `TestEvictionInsideAMessageSurvivesCompaction` covers it |
| The checker's observer has a window of 8 MiB instead of 64 KiB | The observer records history and asserts nothing about evictions. A window that is exhausted for 75% of the time is the client's limit, which is the documented condition |
