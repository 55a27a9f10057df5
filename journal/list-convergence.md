# Making lists converge

[list-sharing.md](list-sharing.md) later changed the delays from seconds to loads, and added admission for short lists.

## The problem

`levee-bench storm --page-size 10000 --arrival-spread 10s --min-range-fraction 0.5` was invalid at full scale. The lists took 177 s, 76 of
300 watches were current after 200 s, and 5,267 writes failed. The scan ratio (bytes read into blocks per byte sent) was 0.89; the ideal is 0.09.

**The lists did not make the writes fail.** While they ran unshared, write p99 stayed at 40 to 220 ms. It rose when the first hundred had ended, and
their watches caught up on more than 100 s of history. One member read 7 GB from the log, the disk was saturated (35 to 58 blocked threads), and apply waited
for index blocks until proposals were refused. [watch-fan-out.md](watch-fan-out.md) covers catch-up. The lists' part was to be slow enough to create that backlog.

**Why they did not share.** [list-scheduling.md](list-scheduling.md) assumed that a leading list waits for loads while a trailing one hits the cache. On a real
member a load takes 5 ms, and a list's share of the send rate is 30 ms per block. Read-ahead hides every load, all lists move at the same speed, and their distances never
change. So this was no problem of pages: streams with spread arrivals and mixed ranges had a ratio of 0.87 too.

"Mixed" below means spread arrivals and `--min-range-fraction 0.5`. "VM" means five members of 512 MiB and their clients on one 8-core virtual
machine, with 400,000 objects, 1,500 writes/s, 800 watchers, 300 controllers, a spread of 8 s, and large pages of 2,300 keys. That keeps the ratio of cache to data
and to page size. Every figure is one run. The VM's speed varied by 30% between runs, so trust its scan ratios and not its times.

## The load order

A throwaway time-stepped model had five members, pages in round robin, 20 shared cores, and loads of 6 ms. It reproduced the problem. Seconds / scan ratio:

| Policy | Plain | Mixed | Mixed, a quarter slow | Mixed, 30 MB pages | Mixed, 1.5 MB pages |
|---|---|---|---|---|---|
| FIFO | 50 / 0.07 | 67 / 0.64 | 83 / 0.65 | 88 / 0.84 | 91 / 0.87 |
| Trailing lists first | 50 / 0.07 | 66 / 0.64 | 82 / 0.65 | 81 / 0.74 | 85 / 0.78 |
| **Also defer leading lists while the CPUs are saturated** | 50 / 0.07 | 43 / 0.17 | 69 / 0.24 | 52 / 0.17 | 58 / 0.24 |
| The same with LRU eviction | 50 / 0.07 | 44 / 0.18 | 69 / 0.27 | 52 / 0.18 | 58 / 0.24 |
| Always defer | 50 / 0.07 | 43 / 0.17 | 69 / 0.18 | 52 / 0.17 | 58 / 0.24 |

An order alone does nothing, because the workers are not the bottleneck and run every load anyway. Always deferring would tie a fast list to a slow one on an idle
member. The members need no coordination: a paginated list has one request at a time, so a delay on any member holds it, and all members delay the same lists.

**Starvation** showed only with more lists than admission slots: each new list delayed the older ones. With 900 arrivals over 100 s, the longest list took 129 s of a
138 s storm. Counting only followers from the same 30 s reduced that to 89 s of 143 s; with 1,800 lists, from 170 to 120 s. Periods of 15 s shared less and gained nothing.
A maximum delay of 0.1 s was too short: the guaranteed rates added up to the capacity, and 1,800 lists took 388 s instead of 241 s.

## Each change on the server

| Change | VM traffic | Before | After |
|---|---|---|---|
| Trailing lists first, nothing else | Mixed, large pages | 78 s, 0.81 | 59 s, 0.86 |
| Defer while a list waits for the send rate (e18a9bc) | Mixed, large pages | 59 s, 0.86 | 52 s, 0.16 |
| | Mixed streams | 57 s, 0.87 | 41 s, 0.16 |
| | Plain | 65 s, 0.06 | 67 s, 0.08 |
| Divide the delay by the number of waiting lists | Mixed, large pages | 0.20 | 0.16 |
| Eviction ignores a list whose next page goes to another member | Mixed, large pages | 0.24 | 0.16 |
| Extend count tables (9c542a6) | Mixed, large pages | 43 tables built | 7 |
| A load absorbs the queued loads of its keys (86bdee3) | Mixed, 125-key pages (*) | 1,790 loads per GB sent | 1,140 |
| Limit the send rate by its recent peak (bfa44dc) | Mixed, 125-key pages (*) | 0.32 GB/s | 0.47 GB/s |
| Defer also while 8 lists are sent on loaded CPUs (50b2547) | Plain, `--standard-decoder --controller-window 0`, 300,000 objects | 84 s, 0.83 | 66 s, 0.08 |

(*) With the pacer's minimum rate and increment divided by 8, so that its feedback sets the rate as it does on 32 cores.

The last row is a storm whose clients are the bottleneck, so that no list waits for the send rate. Deferring on CPU load alone gave 0.07, but could leave a member with nothing to send.
It has a price. In four alternating pairs on the VM, the plain storm took 45.5, 48.3, 52.5 and 52.7 s with it, and 38.8, 42.1, 42.3 and 43.6 s without. The scan ratio
was equal, and the CPUs were 7% idle instead of 2 to 4%. The likely cause is that lists which have converged now wait for the slowest of them at every block. The next step is to defer in this
case only while the recent scan ratio is high. Until then, that change is reverted.

**Small pages needed more.** With the first two changes, mixed pages of 500 keys had a ratio of 0.24, yet ran at 2.5 GB/s on a machine that was 20% idle, and did not end in 100 s.
Samples every 5 ms on the VM showed most lists on one or two members at a time, moving round the cluster. An idle member's rate limit collapsed, so each member was slower than the one that fed it.
The peak rate and the new CPU signal ([pacing.md](pacing.md)) address that. Also, every page that started in an uncached range had a load of its own, down to 0.25 MB each.

Tried without a gain: starting deferred loads while up to 4 lists still wait for the send rate. Computing the deadlines from sorted positions at every
decision cost 5% of a member's CPU; counting the followers once, at the request, was as good in the model.

## Full scale

Five members on one 32-core virtual machine, one run each, at efe8655 with the CPU signal of 41bde43, without 50b2547. This machine was slower than the one in
[pacing.md](pacing.md), so compare with the first row only.

| Traffic | Storm, s | Lists only, s | Write p99, ms | Scan ratio | Valid |
|---|---|---|---|---|---|
| Plain | 73.5 | 69.5 | 106 | 0.08 | Yes |
| Pages of 500 | 88.9 | 71.0 | 95 | 0.08 | Yes |
| Mixed, pages of 500 | 74.9 | 69.4 | 77 | 0.22 | Yes |
| Mixed, pages of 10,000 | 85.0 | 74.7 | 140 | 0.19 | Yes |
| Mixed, a quarter of the clients at 25 MB/s | 80.0 | 79.4 | 96 | 0.21 | Yes |
| `--compression-ratio 1 --objects 1200000` | 69.3 | 56.3 | 457 | 0.08 | No |

The mixed storms list 345 GB, and the plain ones 460 GB. The last run has fewer objects to fit the disk. It was invalid before any list began: watch lag p99 was 2.5 s in
the warm-up, while the disk read 731 and wrote 804 MB/s. Its block loads took 38 ms each instead of 8, so it is limited by the one disk that five members share.

## The rival: cohorts at one revision

Commit 18c22f7, "Share lists in cohorts at one revision", builds it, and passes the model tests. New lists wait until none has arrived for 0.5 s, at most 10 s, and get one
revision. Each revision has its own cache, whose blocks are exactly the bytes of the response. It has the same load order and eviction, so only the sharing differs. VM, run
alternately, all valid; seconds / scan ratio:

| Traffic | Blocks for several revisions | Cohorts |
|---|---|---|
| Plain | 47 / 0.08 | 54 / 0.08 |
| `--compression-ratio 1` | 63 / 0.07 | 62 / 0.07 |
| Mixed streams | 46 / 0.15 | 51 / 0.19 |
| Mixed streams, a quarter at 6 MB/s | 66 / 0.16 | 72 / 0.18 |
| Mixed, large pages | 51 / 0.19 | 62 / 0.73 |
| Mixed, pages of 500 | 68 / 0.16 | 80 / 0.74 |

Cohorts equal the blocks for streams, and save only the selection of versions, which is 1 to 2% of a member's CPU. A paginated list gets its revision from its first member, so every member serves at least five
cohorts with a fifth of the lists each. A lone list also waits 0.5 s. Cohorts were removed.

## Not done

- **The index walk that gives a page its length** is 5 to 6% of a member's CPU, counts included. Sizes in the count tables would remove most of it for large pages, at three times the tables' memory.
- **A cheaper load.** At a ratio of 0.2, loads are 12% of a member's CPU, and no part of them is above a third.
- **Caching compressed values** would hold 2.5 times the keys, but every list would pay for decompression and encoding.
- **Admission does not bound paginated lists well.** A member admits new lists whenever the pages of the others are elsewhere. With 1,500 controllers on the VM, over 1,200 ran at once,
  not 610. They shared (0.26), but thousands of them at full scale could together outlast the compaction interval. A slot could be held by the hint between two pages.
