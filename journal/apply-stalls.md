# Stalls of apply under random overload

Each figure is from one run of `levee-bench overload --case random --members 1` on an 8-core virtual machine, which the member shared with its clients,
and often with other runs. The gap is the longest time for which the well-behaved client was not served. Its limit is 10 s.

## Short commands with a long apply

Seed 14210341285640365491, round 14, 2 GiB. Hundreds of `Txn`s with a write each compared up to 184,000 keys of 7.7 kB. Apply was still evaluating them
minutes after the clients had left, because consensus limits unapplied commands only by their size. The first guess, a block cache that thrashes, was not the cause of the backlog.

| Option | Outcome |
|---|---|
| A lower cost limit in apply | Not built. Members of 0.1.0 would decide differently |
| Serialize every `Txn` with a range | Not built. It would limit small prefix deletions to one for each commit |
| Estimate the cost with a bounded walk before proposing, and admit one large `Txn` at a time | Chosen. The hang became a gap of 19.3 s |
| Also limit the total cost of smaller ones | Chosen. In seed 71, round 9, thousands of deletions below the threshold kept apply busy |
| Compare metadata in one walk | Chosen. A new iterator for every 17 keys had taken half of the time. With both changes, and without a second run beside it, the gap was 12.2 s |

That still fails. In 10 s of profiles, apply got 0.7 of the member's 39.5 CPU seconds, beside 11,695 TLS connections. In two of four goroutine samples
it waited for a shard mutex of Pebble's block cache, which a long key needs once for each row. Probably each such wait puts it behind the runnable goroutines.

## A deletion that was repeated

Seed 71, round 9, 2 GiB. It looked like one `DeleteRange` of 99 s (30 s in a repeat), but `etcd_mvcc_delete_total` rose about every 6 s. Deleting
221,000 keys of 4 to 8 KiB exceeded the request timeout of 7 s. Each retry deleted nothing, walked the tombstones and the old versions, and timed out too.
The `Writer` now remembers the last large range that is empty, until a key is put there. Results do not depend on that, so members need not agree on it.

The gap fell to 13.8 and 12.5 s in two runs, which is about the duration of the first deletion. It writes each key twice, 2.4 GB in all, and waits for
Pebble's single flush: 9.8 CPU seconds, of which about 60% are MinLZ. Compressing less in level 0 was not tried, because it changes the disk traffic of every load.

## Concurrent `Defragment` calls

Seed 18262243651182422655, round 20, 512 MiB. 181 calls were in Pebble's `AsyncFlush`, which replaces the memtable under the commit mutex, and apply queued behind them.
Concurrent calls now share one defragmentation, and all callers share index flushes. `singleflight` does not fit: a run that began before the call can miss the caller's writes.
No write of the well-behaved client timed out after that, but the gap only went from 21.6 to 20.8 s: the writes were refused instead.

## Not a stall of apply

In round 13 of that seed, apply was idle during a gap of 29 s. 1,945 read-only `Txn`s waited to compare ranges while they held `write_streams`, which refused the well-behaved client.
With metadata compares in one walk, the round verified 89,237 answers instead of 281, and the gap was 11.8 s. The first of those runs had three others beside it.
