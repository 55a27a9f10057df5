# After an eviction, clientv3's naming resolver keeps its old addresses

- **Found by** the clients tester.
- **Symptom.** A client was paused for 40 s during writes to another prefix that it watched. Its gRPC resolver logged one line, and got no further update.
- **Cause.** clientv3 puts its watches on one stream, and passes an eviction to all of them. `naming/endpoints` never watches again after any error, also after etcd's compacted error.
  By its source, `leasing` takes any end of a watch for a key's release. Its `Put` and single `Delete` then compare again, but its range delete and `Txn` proceed.
- **Open.** A member cannot tell these watches from those whose callers must get their last delivered revision.
- **Rejected.** `Unavailable` for all streams, or for those with an idle watch: clientv3 would hide the eviction from the slow watcher too. Cancelling only the slow watches: clientv3
  drops a `cancel_reason`, so their channels would close with no error.
- **Test.** `TestEndpointWatchContinuesAfterAnEviction`, which is expected to fail.
