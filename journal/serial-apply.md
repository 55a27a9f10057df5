# Less work on the apply goroutine

**Problem.** With 10 million keys in 2 GiB, the fleet storm acknowledged 21,000 to 28,000 of 50,000 writes/s. Cores were idle, and the members read 370 MB/s.
The guess was that the Writer's index lookups caused those reads.

One store does not support that guess. In `BenchmarkGrowth` with 10 million keys, the smallest block cache and a cgroup of 700 MB, it took 71,000 to 94,000 writes/s
and read 24 MB/s from the disk. In a storm, the previous values of watch events cost one more random read for each write.
But apply followed the latency of a disk that others keep busy: each Put with a lease read the lease's row serially, and every 512 keys waited for their slowest lookup.

Of 8.2 µs on the apply goroutine, the memtable's skip list took 3.0, the cache of latest versions 3.2, and its share of the lookups 1.3.

## Changes

- **Key rows are inserted on up to four other goroutines.** Their row keys are unique, so their order does not matter. Event and lease rows go first, in order, and the state row last.
  A write of fewer than about 80 keys is still one batch. So is every write during a pending deletion, whose expansion would delete a lease row without a key row.
- **Only the keys in use are unpacked.** The map of 43,000 entries missed the processor's cache as often as the packed buckets did. A bucket's eight cache lines now load together.
  With digests of 12 bytes, 2 GiB hold about 1.3 million states instead of 1 million (computed). The cache still belongs to one goroutine; a prototype that shared it could keep a stale state.
- **Leases are checked in the timers,** which already hold every record.
- **A prefetch covers 2,048 keys.**

## Measurements

Four shared cores, no cgroup, the smallest block cache, 90% heartbeats of 100,000 keys and 10% uniform updates. The runs of 4 s are no steady state,
and total CPU time follows the compactions that fall into them. Those with 10 million keys alternated.

| Keys | Variant | Apply goroutine, µs | All CPU, µs | 1,000 writes/s |
|---|---|---|---|---|
| 10 million | Before | 9.2, 9.4, 7.8 | 25, 44, 23 | 85, 70, 105 |
| | Concurrent insertion alone | 5.1, 5.6, 6.2 | 24, 33, 34 | 108, 89, 83 |
| | With the cache and larger prefetches | 4.2, 4.6, 4.1 | 26, 38, 26 | 104, 79, 105 |
| 2 million | The same | 3.8, 4.5, 4.0 | 15, 21, 18 | 138, 106, 121 |

On four cores the rate gains less than the noise, and apply still waits for its lookups. With an injected delay of 2 ms (exponential) in each read of a lookup, and 5,000 heartbeat keys,
it rose from 39,000, 40,000 and 39,000 to 59,000, 54,000 and 57,000. Writes of 32 cached keys cost 3.4, 3.5 and 3.4 µs per key before, and 4.0, 3.1 and 2.7 after.
The lease check was not timed, nor the cache apart from the prefetch size.

## Not built

- Lookups at log append hide only one replication round trip, and nothing once apply is behind.
- Pebble has no option that pins filter and index blocks.
- A third of a lookup searches the memtables. A bucket that remembered the highest revision that it dropped could prove that search unnecessary.
- A miss of the block cache costs about 22 µs of CPU for 16 KiB. `keyLimitWriter` could end blocks of short keys at 96 rows; its cost for lists is not measured.

## Where a larger index costs more

`BenchmarkGrowth -phases write -heartbeat-percent 90 -minimum-cache -write-duration 10s` at commit 6e4f15d, on four shared cores, with the profiler and without a cgroup.
Each run starts with empty caches, so it is no steady state. Three alternating runs each, in µs of CPU per write:

| Keys | All | Apply goroutine |
|---|---|---|
| 2 million | 13.0, 19.0, 23.8 | 2.99, 3.78, 4.43 |
| 20 million | 17.8, 21.0, 14.4 | 3.79, 4.17, 2.95 |

An earlier pair, which ran beside other work on the same cores, cost 18.4 and 28.9 µs. Its profiles, in µs per write:

| Part | 2 million | 20 million |
|---|--:|--:|
| Lookups | 5.0 | 9.1 |
| of which data blocks | 1.8 | 3.9 |
| of which memtable searches | 2.0 | 3.2 |
| of which filter and index blocks | 0.1 | 0.3 |
| Insertion of key rows | 4.4 | 4.3 |
| Flushes and compactions | 2.6 | 3.2 |

So pinned filters would gain about 1% while the page cache holds the index. Smaller data blocks and skipping the memtable search are the changes to try. Neither was built.
Not copying heartbeats was not tried either: the copier skips a version only if the same window supersedes it, so its plan would have to read the events after the window too.
