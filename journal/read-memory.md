# The working memory of reads

## The problem

Three loads of valid reads killed a member. A call paid a fixed charge, and everything else that it used was assumed to be small or brief.

| Load | What each call held without a charge |
|---|---|
| 5,000 Ranges that sort 20,000 keys by value, with limit 1 | A batch of 256 KiB, filled before the call waited for a worker to read the values |
| 1,200 Ranges with limit 100 over keys of 8,118 bytes | An iterator. The first 4,096 rows ran on the call's own goroutine, and keys with a long common prefix make large index blocks |
| Txns of up to 10,648 ranges with limit 1, beside a key of 8,000 bytes | For each range, a copy of the key after the limit |

A fourth load blocked all large Puts: a Txn kept the reservation of its request, three times its size, until its client had read the response.

## Options

| Option | Verdict |
|---|---|
| Raise the fixed charge to the worst case | Megabytes for each Get |
| Charge each of these objects | Pebble does not tell what an iterator pins |
| Run a short read as one step, and repeat it as bulk work if it is not short | One wait instead of two, but every page would repeat the start of its walk |
| **Every access to the store is a step on a worker** | Chosen |

A step owns the iterator and the batch, and does the walk and the value reads together. The first 4,096 rows of a response run on the point-read workers, which no list uses. A key
costs one more row for each 256 bytes, and a seek 16, so that neither long keys nor a Txn of many ranges occupies those workers.

What must outlive a step is charged: the key at which to continue, a count table that is being derived, and the index rows that spare a small response its second walk. That charge never waits, because
the memory exists already. The rows are dropped if it fails, and the other two refuse the call before its first byte. A limited range now ends by its count, so it keeps no key.

A sort's heap outlives its steps by nature, so it keeps its reservation. A piece is reserved only once its block or its worker is there. Before, lists that waited for a load held the memory that point reads now share with them.

## Results

`go test ./test/regression -run NAME -full-size`, one run each on a shared machine.

| Test | Budget, MiB | Result |
|---|---|---|
| `TestRangesSortedByValueStayWithinBudget` | 2,048 | Peak 225 MiB |
| `TestLimitedRangesOverLongKeysStayWithinBudget` | 2,048 | Peak 1,491 MiB, with full caches |
| `TestTxnsWithLimitedRangesStayWithinBudget` | 128 | Peak 73 MiB |
| `TestUnreadTxnResponsesDoNotBlockOtherLargePuts` | 2,048 | The other Put takes 65 ms |
| `TestPausedClientsDoNotDelayOtherPointReads` | 2,048 | Beside 300 paused clients, a Get takes 21 ms |
| `TestContinuouslyReadingClientIsNotDisconnected` | 2,048 | 200 pages in 24.2 s, which is the link's time |

**Wrong guess.** The first version of the second test used keys that differ in their first bytes. It passed without the fix, because Pebble shortens such keys in its index blocks.

**Long keys had no count table.** A boundary was limited to 512 bytes, so every limited Range over longer keys walked its whole range: one call ended in 5 s. A boundary is now the shortest prefix that separates
two keys, and consecutive boundaries share their common start.

**Sorts that advance together end together.** Three of the 5,000 ended in the first 45 s. Since a sort with a limit takes an admission slot ([list-sharing.md](list-sharing.md)), and with 8 workers instead of 4, 11,841 did.

## The cost for other reads

A Txn of ten Gets first waited for a worker twenty times, and took 301 to 359 µs of CPU time instead of 153 to 252 on a busy machine. It now waits once for its lookups and once for its values.

`levee-bench compare --members 1 --baseline-memory-limit 2GiB --data-sets 200000x3kB --clients 128 --scale 0.2` on an 8-core VM gave these rates relative to 0.1.0, as the median and the worst of three runs. They include
the new scheduler, transport and value store, and the losses have not been attributed.

| Row | Ratio |
|---|---|
| `get-serializable` | 1.06 (0.97) |
| `get-uniform` | 0.99 (0.96) |
| `get-txn` | 0.91 (0.83) |
| `list-unary` | 0.89 (0.87) |
| `list-small-in-storm` | 0.77 (0.66) |

Earlier comparisons looked far worse, because the baseline gets 20 GiB by default, and its cache then held all the data.
