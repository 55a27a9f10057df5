# After an eviction, clientv3's naming resolver keeps its old addresses

- **Found by** the clients tester.
- **Symptom.** A client was paused for 40 s during writes to another prefix that it watched. Its gRPC resolver logged one line, and got no further update.
- **Cause.** clientv3 puts its watches on one stream, and passes an eviction to all of them. `naming/endpoints` never watches again after any error, also after etcd's compacted error.
  By its source, `leasing` takes any end of a watch for a key's release. Its `Put` and single `Delete` then compare again, but its range delete and `Txn` proceed.
  A later tester showed the same for `experimental/recipes`: `Barrier.Wait` and `DoubleBarrier.Enter` return nil, and `Dequeue` panics. `etcdctl make-mirror` exits.
- **Constraint.** A watch without a backlog costs the member nothing, and need not end. But the slow watch's caller must get an error with its last delivered revision, and clientv3 3.7.4 cannot give one to a single running watch.
  These are all the branches of its `watchGRPCStream.run` that end or restart one:

  | The member sends | The slow watch's caller gets | The other watches |
  |---|---|---|
  | A final status, as now | The error | End |
  | `Unavailable` or `Internal` | Nothing; the watch resumes | Resume |
  | `canceled` with a `cancel_reason` | A closed channel, with no error | Continue |
  | `canceled` with a `compact_revision` | `ErrCompacted`, which is false and names no revision | Continue |
  | `created` and `canceled` with a reason | The error, but only while that watch is being created or resumed | Continue |

  A mock server confirmed the last three rows. It sent a running watch 1,024 sequences of one or two responses with a reason: the combinations of `created`, `canceled`, `fragment`, `compact_revision` and its own or the invalid watch ID.
  The caller never got another error than `ErrCompacted`. `Barrier.Wait` returns nil when its channel closes, so it survives only the rows in which the slow watch gets no revision.
- **Failed attempt.** `Unavailable` for a stream that has a watch without a backlog. The resolver then continued, but the slow watch's caller never got its error.
- **Rejected.** `Unavailable`, and then a refusal of the slow watch when it resumes. Round robin takes it to another member, and a create request identifies no watch. Even with a replicated record of evictions,
  that member would also refuse other callers of the same range and revision. Marking the watch through its start revision takes a false progress response, which clientv3 passes to the caller.
- **Fix.** Under [the later eviction rule](../watch-eviction.md), a stream with several watches is not evicted.
- **Test.** `TestEndpointWatchContinuesAfterAStall` and `TestBarrierHoldsAcrossAStall`.
