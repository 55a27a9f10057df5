# One memory ledger

**Problem.** Release 0.1.0 divided the budget into about twenty fixed pools. Their limits added up to 105%, yet 8,000 TLS clients were refused by a member
that used 470 of 2,048 MiB, and 300 paused clients could fill the one pool that every response needed. Each earlier fix had added a pool or a rule.
[overload.md](overload.md) has that history.

## How classes share

| Option | Verdict |
|---|---|
| Larger fixed shares for connections | 12,000 clients need a third of the budget, which a storm needs for its cache. No fixed division serves both |
| One pool for everything | A request holds a stream while it waits for a message and then for a response buffer, so a full pool deadlocks. Any flood stops every class |
| Floors, and a shared part for whoever comes first | No deadlock. But paused readers take all of it, and new connections are then refused |
| **Floors, and a threshold that follows the free memory** | Chosen. It is the dynamic threshold of shared-buffer switches: a class borrows at most what it leaves free |

Connections and watches must be able to take most of the shared part, so they are a second kind with a limit of 7/8. Lease renewals and probes are a third, with none.

## How clients share a class

The same threshold applies to each connection: it may hold what it leaves available. n greedy clients then get 1/(n+1) each, with no count of clients and no history.
That replaced the credit that a connection accumulated by completing calls, which gave a new client nothing.

Many clients that each hold one large buffer still fill a class. Three ways to let a small request pass them were worked out on paper:

| Order of waiters | Fault |
|---|---|
| Arrival order | A 3 kB Get waits behind a 1 MB Get, which waits for paused clients |
| Smallest need first | A steady flow of small requests starves a large one |
| The first waiter collects each release | With stalled holders it collects the memory that small requests circulate, and stops them |
| **Arrival order, and express memory that only small holders may use** | Chosen. The two never compete, so neither starves |

A client above its share leaves the arrival order and waits in a heap keyed by its need. Skipping such clients in one list would cost a pass over thousands for each release.

**Wrong guess: express memory is a client's floor.** Enough connections with one stream each take that too. What holds is that the member ends stalled holders of a contended pool.

## Caches

A cache is resized by one goroutine and never by the reserving call, which may hold a connection's or the cache's own mutex. A reservation that cannot wait would then be refused
while a cache holds free memory. So pools may run ahead of the evictions by a third of the room for garbage, which is 75 MiB in 2 GiB. The first version of the test also showed that a waiter did not wake that
goroutine, and lost 200 ms.

Caches divide the spare memory by weight up to their maximum. One common fraction of each cache's range would have cut Pebble's block cache from 8% to 5.5% of the budget in a storm, because its memtables come out of it.

Pebble's memory is outside the Go heap, and glibc may keep what is evicted. Its charge is therefore the larger of its limit and the measured resident memory outside the runtime.

## The monitor

It had two responses, shrinking the scan cache and limiting all pools to a quarter. Both are now one number, the bytes withheld from the shared part, which reaches the caches first.
It starts at the unused memory, because withholding that releases nothing.

The cgroup's dirty pages and slabs now count only if its limit is at most 1.25 times the budget. In a larger cgroup they may be those of a small process, such as a `cp`, and cgroup v1 counts the page cache's reclaimable slabs too.
Counting the cgroup's processes instead would have disabled the monitor whenever an operator opened a shell in the container.

## Cost

One mutex covers the ledger. A reservation and its release take 115 ns, and 340 ns when 8 threads do nothing else (`BenchmarkReserveAndRelease`, on a busy machine).
A mutex for each pool, with borrowing in granules, was not built.
