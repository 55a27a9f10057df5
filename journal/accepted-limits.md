# Suspected bugs that are limits

Each of these was suspected of breaking a promise. All were judged by reading, unless a test is named. [fault-model.md](fault-model.md) has the faults that cannot be detected.

| Suspicion | Why it stays |
|---|---|
| A wrong row with valid checksums is served until its key is written, as is a value that 0.2.0 copied from a stale log block | The member has no other copy to compare it with. Only `HashKV` on all members shows it, which reads the whole store |
| A member that alone restores the same file again serves the data of the earlier restore | It equals an old disk of that cluster, so it must catch up. Otherwise acknowledged writes would be lost |
| A member that goes back to an earlier release just before the format rises exits | It names the format, keeps its data and starts with the new release (`TestReleasedBinaryIsRefusedAfterUpgrade`) |
| A sole voter with corrupt data, and a member whose damage only a backup has read, need an operator | Discarding the data could destroy its best copy |
| A start that waits for disk space does not answer `/livez` | That probe says that the store can be read, and it cannot. A restart loses nothing then |
| A failed `fsync` of the index's manifest ends the member | What reached the disk is unknown afterwards. The log replays it at the next start |
| gRPC calls time out on a starting member | A client with several endpoints then sends it no call that it would fail. HTTP and `levee status` answer |
| A sort by value without a limit takes quadratic time; a read-only `Txn` with a range compare can wait for two others | Both are delays that keep the budget, and both end |
| A list that outlasts the history starts again | It gets the compacted error, as promised. Automatic compaction waits five minutes for it |
| An eviction ends all watches of its stream | They share one flow-control window, so none of them could advance |
| A key above 8 KiB and an oversized `Txn` get an error that is not retryable | A retry could not succeed. The request has no effect, and the limits are listed |
| gRPC and HTTP cannot share one TLS connection | No known client mixes them |
| A client with a valid certificate can hold most connections | There is no identity to be fair to without an Auth service. The budget holds |
| `Cache.WaitForRevision` can return early after `--keep-revisions` | That flag waives unique revisions |
| Bulk work is not limited on a link that drops without queueing; several storms miss their latency limits | These are misses of speed, with right answers and inside the budget. [performance.md](../docs/performance.md#storms-that-fail) lists them |
