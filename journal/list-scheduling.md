# List scheduling

## The problem

In the restart storm each member sends 60 lists of 1.5 GB over four prefixes, each at its own revision, while it applies
15,000 writes/s. The storage and transport experiments measured these costs per GB listed:

| Step | CPU s/GB |
|---|---|
| Sending shared, encoded bytes with grpc-go | 0.6 |
| Walking the index | 0.06 to 0.15 |
| Reading, decompressing and encoding values | 2.2 to 3, and 0.55 GB of disk reads |

The target is 1 CPU s/GB in all. Private scans cost three times that, and 250 GB of disk reads for the cluster, so lists must
share scans. They must do so in about 240 MiB, a sixth of one prefix, although they start at different times, have different
ranges and page sizes, and are read at different speeds.

## The simulation

The policy was chosen with a discrete-event model of one member (`experiments/scheduling` in commit 984d3ef): four prefixes of
1.5 GB, 1 MiB blocks, a 660 MB/s disk, and 4.5 cores shared by scanning (2.5 CPU s/GB), sending (0.7) and receiving (1.3). The
table gives the last client's time over a lower bound, with 370 / 70 MiB of cache, as the mean of three seeds. `spread20` spreads
the arrivals over 20 s, `ranges` lists 25 to 100% of a prefix, `slow` limits a quarter of the clients to 20 to 300 MB/s, `page30` uses
30 MB pages, and `mixed` combines them.

| Load order, eviction | plain | spread20 | ranges | slow | page30 | mixed | 600 lists, mixed |
|---|---|---|---|---|---|---|---|
| No sharing | 2.08 / 2.08 | 2.08 / 2.08 | 1.99 / 1.99 | 1.27 / 1.27 | 2.08 / 2.08 | 1.25 / 1.25 | 2.29 / 2.29 |
| FIFO, LRU | 1.00 / 1.00 | 1.75 / 2.00 | 1.76 / 1.95 | 1.01 / 1.13 | 1.23 / 1.95 | 1.16 / 1.32 | 1.29 / 2.00 |
| FIFO, LRU, throttled leaders | 1.00 / 1.00 | 1.51 / 1.92 | 1.32 / 1.92 | 1.01 / 1.06 | 1.09 / 1.38 | 1.07 / 1.22 | 1.21 / 1.45 |
| 6 cohorts, distance | 1.00 / 1.01 | 1.17 / 1.21 | 1.09 / 1.11 | 1.06 / 1.14 | 1.15 / 1.24 | 1.28 / 1.36 | 1.18 / 1.20 |
| Elevator, distance | 1.00 / 1.00 | 1.16 / 1.19 | 1.10 / 1.14 | 1.47 / 2.18 | 1.14 / 2.10 | 1.72 / 2.46 | 1.26 / 2.17 |
| Most waiters, predictive | 1.00 / 1.00 | 1.18 / 1.24 | 1.16 / 1.22 | 1.42 / 1.50 | 1.20 / 1.34 | 1.35 / 1.36 | 1.28 / 1.63 |
| Longest total wait, distance | 1.00 / 1.00 | 1.20 / 1.29 | 1.14 / 1.21 | 1.23 / 1.25 | 1.09 / 1.27 | 1.03 / 1.16 | 1.17 / 1.22 |
| **FIFO, distance** | 1.00 / 1.00 | 1.21 / 1.40 | 1.14 / 1.35 | 1.01 / 1.00 | 1.04 / 1.17 | 1.03 / 1.08 | 1.16 / 1.21 |

FIFO with eviction by distance is never far from the best, and is the simplest. It scans 0.07 bytes per byte delivered in `plain`,
0.24 in `spread20`, and 0.54 with arrivals over 60 s. The wrong guesses of that experiment:

- Load order was expected to matter most. Eviction does: LRU shares only when lists start together. Estimating the speed of each
  cursor gained nothing over plain distance.
- Loading the block with the most waiters first starves unshared lists: a 10 MB list took 29 s, against 0.7 s.
- More workers are worse, because leading cursors then never wait and nobody converges: 1.03 with 4, 1.15 with 16, 1.51 with 64.
- Without an admission limit, 600 lists never finish. Fair sharing takes 400 s, so every one of them is compacted. With limits of 64, 128
  and 256, `600 lists, mixed` takes 1.37, 1.16 and 1.12.
- Forgetting a paginated list between its pages costs 1.43 instead of 1.12 (1.5 MB pages, 70 MiB).
- Block size hardly matters. Two blocks of read-ahead instead of four slow a lone list by 47%.

## What the simulation left out

### Lists have different revisions

The model's blocks served every revision for free. The options:

1. **Each list walks the index** and looks each version up in the cache. That is 0.06 to 0.15 CPU s/GB for every list by the
   probe's figures, on goroutines that the pacer does not bound. Versions that differ from the cached ones are random reads by each list.
2. **Cohorts at one revision** share whole encoded chunks. A list cannot join a cohort whose revision precedes its request,
   so arrivals must wait or form another cohort, and pages with an explicit revision cannot join at all.
3. **A journal of recent changes** tells each list which keys of a block to read again. It follows every write, also when
   nobody lists, and its size grows with the age of the oldest list.
4. **A block serves a set of revisions.** The loader collects the read points of all lists that have the block ahead of them, walks the
   index once for all of them, and stores each version that any of them sees, with the interval of points that see it.

Option 4 was built. Option 2 was built later and lost ([list-convergence.md](list-convergence.md)); the others were rejected on these arguments. A list then does no index work: it compares two
small integers per key, and passes runs of cached bytes to the transport. A version that it does not see only ends a run. A list that
arrives after a block was loaded reloads it, for itself and every other newcomer: one index walk, a copy of the unchanged versions
(or no copy, if nothing changed), and reads of the others.

A hot key with large values can have more versions than fit in a block. The loader then serves only the requester's point. A finished
load hands a reference directly to its waiters, so neither this nor an eviction can starve them.

### The transport keeps what it was given

A client that stops reading leaves its last piece in the transport. If that piece pointed into a 1 MiB block, 128 blocked lists could
keep 256 MiB of evicted blocks alive. Copying each piece costs 0.15 CPU s/GB (transport experiment). So blocks consist of 32 KiB pages with
reference counts, a piece reserves exactly the pages that it touches, and an evicted block frees the rest at once. Equal pages also recycle
perfectly, so loads create little garbage.

### Distances are unknown

The model knew the byte offset of every block. The server knows only keys, and most of the range between a cursor and a block
is not cached. It keeps a bounded map of the sizes of the blocks loaded so far, evicted ones included.

### Pages need an exact count

clientv3 sends consecutive pages to different members. The first plan cached (revision, range end, key) and counted from the nearest
cached key. But every member would then walk the whole range for the first page that it sees, and again in the gaps between its pages: ten
index walks per list in a cluster of five, 0.6 to 1.5 CPU s/GB. Instead, a count table divides the range into intervals once. The table
of another revision is a copy, corrected by the creations and deletions between the two, and lists of a storm have close revisions.

### Pages must not bypass admission, or queue in it

The first version admitted by the size of the response. Pages of 500 keys then bypassed the limit, so 3,000 paginated lists would have
aged together, and each 30 MB page would have waited for a whole stream to end. Now a list queues at its first page, and later pages take a
slot without waiting, even past the limit. New lists thus wait exactly while the member is busy with old ones. This was reasoned and has
a unit test; no storm with 3,000 paginated lists has been run.

## Measurements on the server

All are single runs of `levee-bench storm` on one 8-core VM that also ran the clients. Its speed varied by up to 50% between runs, so
the scan ratio (bytes read into blocks per byte sent, without the benchmark's final list) is more reliable than the times. CPU is the
benchmark's figure, which subtracts the warm-up's CPU use and so understates the cost when writes get cheaper through batching.

**One member, 2 GiB, 60 lists, 1 million objects, 7,500 writes/s.** This has the real ratio of lists to cache.

| Traffic | Storm, s | CPU s/GB | Scan ratio |
|---|---|---|---|
| Plain | 16.9 | 0.38 | 0.06 |
| Pages of 500 keys | 21.5 | 0.45 | 0.06 |
| Arrivals over 10 s | 26.6 | 0.35 | 0.13 |

The ideal ratio is 1/15. In the plain storm's profile, gRPC's writers take 49% of the member's CPU (writes included), block loads 10%, and
the lists' own goroutines 9%. A load costs about 3 CPU s/GB: a quarter each for the index walk, reading the value store and
decompressing, and an eighth for encoding. **The walk costs about 0.8 s/GB, not the probe's 0.1**, and 40% of that is the first seek. So
option 1 above would have doubled the cost of a list.

**Five members, 512 MiB each, 300 lists, 300,000 objects, 1,000 writes/s.** Each member has 55 MiB of cache for its 60 lists,
in blocks of 896 KiB at first.

| Traffic | Change | Storm, s | CPU s/GB | Scan ratio |
|---|---|---|---|---|
| Plain | | 30.7 | 0.97 | 0.35 |
| Arrivals over 10 s | | 29.3 | 1.14 | 0.76 |
| | LRU instead of distance | 32.0 | 1.14 | 0.76 |
| | Each block serves one revision | 28.5 | 1.04 | 0.55, and 0.56 copied |
| Pages of 500, arrivals over 2 s | | 41.2 | 1.34 | 0.52 |
| | Count tables not derived | 95.5 | 4.67 | 0.92 |
| Pages of 10,000, arrivals over 2 s | | 49.6 | 1.01 | 0.64 |

Deriving count tables is a clear gain; without it the tables also overflowed their memory and were rebuilt 6,442 times on one member. The other two
comparisons show no gain, because this cache is too small for any policy: 60 cursors with their read-ahead need more than its 63 blocks.
They have not been repeated with 2 GiB.

**Block size does matter with a small cache**, contrary to the simulation. In the same setup, run alternately:

| Traffic | Block, KiB | Storm, s | CPU s/GB | Scan ratio | Disk reads, MB/s |
|---|---|---|---|---|---|
| Plain | 896 | 34.7 | 0.88 | 0.38 | 474 |
| | 256 | 34.5 | 0.88 | 0.14 | 191 |
| Arrivals over 10 s | 896 | 41.6 | 1.44 | 0.72 | 555 |
| | 256 | 41.9 | 1.37 | 0.33 | 253 |

Smaller blocks halve the disk reads. They save no time here, because each load has a fixed cost in seeks and disk latency. The cache now
has at least 224 blocks, which leaves 1 MiB blocks at 2 GiB.

**Loads in fair share with sends.** In the simulation four workers share the CPU equally with 60 senders, which is what makes leading lists
wait. A real load runs at full speed. A prototype made each load queue in a send-rate limiter several times, so that it slows
down only when the CPU is saturated. One member, 2 GiB, 1.5 million objects on a memory file system, 3,000 writes/s:

| Traffic | Waits per 1 MiB load | Storm, s | CPU s/GB | Scan ratio |
|---|---|---|---|---|
| Plain | 0 | 23.5 | 0.51 | 0.08 |
| | 4 | 26.6 | 0.77 | 0.06 |
| Arrivals over 10 s | 0 | 33.6 | 1.14 | 0.27 |
| | 4 | 30.3 | 1.05 | 0.25 |
| | 10 | 31.0 | 1.03 | 0.20 |

The ratio falls as predicted, but the times are within the noise, so the prototype was not kept. With an order among the loads, the same idea
later gave the largest gain.

**Other reads**, one member with 500,000 keys of 3 KB, against etcd 3.7.4 with `GOGC=400` and no memory limit, with the same raw gRPC client, Zipf keys, 4 s per run:

| Linearizable read | Levee, per s (p99 ms) | etcd, per s (p99 ms) |
|---|---|---|
| One key, 128 callers, two runs | 32,900 (14), 45,700 (10) | 22,300 (16), 23,200 (16) |
| An absent key | 79,700 (5.9) | 30,700 (11) |
| 50 keys, 64 callers, two runs | 9,500 (22), 11,500 (18) | 3,100 (97), 3,600 (84) |
| `count_only` of all keys, 16 callers | 21,300 (2.2) | 23 (957) |

Point reads missed twice etcd's rate in that run. 15% of their CPU was stack growth inside Pebble. Growing the stack first took a cached read from
18.7 to 10.1 microseconds in a microbenchmark; the comparison was not repeated. The index lookup (22%) and the value read (13%) have no cache of hot keys.

On the same data, one stream of 1.5 GB took 5.6 s, and the unary response was equal to it. All keys sorted by `mod_revision` took 4.3 s with
`keys_only`, all key-values in descending key order 13.7 s, and the ten largest values 2.0 s.

Chunks of 64, 256 and 512 KiB cost 1.11 to 1.16, 1.00 to 1.04 and 0.97 to 1.03 CPU s/GB with a synthetic store on a busy machine. 256 KiB stayed.

## Failures while building

- The size map first halved itself by merging pairs. The oldest samples then doubled on every merge, and a test found an offset of 71,400
  where 10,000 was right. It now merges by size.
- A small `RangeStream` result was sent by the code for unary messages, which pads after a failed read. The model test received a
  chunk with a header and a count but only 69 of 81 keys, followed by the compacted error. Chunks are now never written in pieces.
- Sorts reserved their heap after their first piece. Enough waiting sorts would have held the whole send pool, which the running sorts needed.
  A sort now waits for its heap with no piece and no slot.
- A count table was charged only when it was complete, and the builds of different range ends all advanced together. With 500 clients
  that counted 192,000 keys, 2 counts finished in 4 s, and the live heap grew by 56 MiB. With at most 8 builds: 716 counts and 10 MiB.
- A walk counted only the keys that it returned. Keys that were deleted, or created after the read revision, cost as much, but ran
  unpaced and could not be cancelled. With 500 clients over 192,000 such keys on 4 CPUs, the slowest Put took 1.7 s and 6.2 s. Every
  examined key now counts: 0.1 s and 0.5 s (one run each). The price is that these reads share the list workers and finish later.

## Count tables for ranges with different ends

A full storm with `--page-size 10000 --arrival-spread 10s --min-range-fraction 0.5` listed only 2 GB/s, and 41% of a member's CPU went into
building count tables: 101 in 8 s, and none derived. A table served only ranges with its own end. Here every controller has another end, and its pages
visit every member, so 300 tables of about 200 KB competed for 9 MiB and were rebuilt page after page. A table now serves every range that it covers, at
the price of walking a second interval.

That run also showed that such a storm shares almost nothing: 0.91 bytes were scanned per byte sent. Pages of 30 MB at unrelated keys arrive at a member in no
order, so no cursor stays long enough to converge with another. [list-convergence.md](list-convergence.md) solves that, and replaces the FIFO load order.
