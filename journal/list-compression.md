# Compressed blocks in the list cache

## The problem

Sending is most of a storm's cost, and on real links it is the limit. Blocks are shared, so one compression serves every list. Three things stand in the way: lists at
different revisions see different parts of a block, lists accept different encodings, and a unary message needs its compressed length before its first byte.

## Choices

| Question | Chosen | Rejected, by argument only |
|---|---|---|
| When to compress | In the load, for the encodings of the lists that have the block ahead of them, as for their revisions. A list that lacks its encoding reloads the block from its cached bytes | On first use: a second kind of pending work, with its own waiters and charge |
| What to keep | Only the masked segments if no list needs more. A reload expands them | Always only those: every client without compression would pay 0.5 to 1.1 s/GB read |
| A segment with keys outside the request | Its selected bytes as literals | Compressing them for that list: a wait for a worker in the middle of a piece |
| Pages | All pieces are collected first, up to 48 chunks of memory. The first eight chunks predict the rest. If memory is short, the page goes uncompressed | Two passes, which need the same blocks twice; or a padded upper bound, which saves nothing on the wire |

A page never waits for memory while it holds pieces, because such pages could fill the pool and wait for each other.

A review found three gaps, each now a test:

| Gap | Measured | Fix | Rejected, by argument only |
|---|---|---|---|
| Scratch memory was not charged | 0.7 to 1.7 MB for each call, against at most 0.5 MB for a worker | Each call reserves it from `range_sort`, or leaves its segment uncompressed while the block is cached | A larger constant for each worker: 5% of a 128 MiB member, used or not. The pool of read streams: optional work would cause refusals |
| The slices of a piece were not charged. Small values at two revisions make one for each key | 200 pieces held 23 MB for 13 MB charged, and masked ones 16 MB for 3 kB | 96 bytes for each run after the first 32 | Copying the runs of every list together |
| A page that had lost its slot in a wait for memory kept its first piece while it queued again | The piece stayed reserved until a slot was free | It drops the piece, and goes uncompressed | |

## Results

One member of 2 GiB and its clients on an 8-core VM, one run each, all valid:
`levee-bench storm plain --members 1 --scale 0.2 --watchers 800 --data-set pods --objects 450000`. "Mixed pages" adds `--arrival-spread 8s --min-range-fraction 0.3 --page-size 500`.

| Traffic | `--compression` | Storm, s | Median, s | On the wire, GB | Member, s/GB | Controllers, s/GB | Disk reads, GB |
|---|---|---|---|---|---|---|---|
| Plain | No | 10.2 | 10.1 | 48 | 0.76 | 0.43 | 1.8 |
| | Yes | 4.8 | 4.8 | 5.0 | 0.23 | 0.30 | 1.7 |
| Mixed pages | No | 12.9 | 6.5 | 32 | 1.13 | 0.71 | 5.1 |
| | Yes | 8.4 | 0.5 | 4.5 | 0.55 | 0.40 | 1.7 |

In the last row the cache held all 3.1 GB, so each value was read once, and the arrivals set the time. Pages shrink 7 times and streams 9.6 times, because each page starts inside a segment.

With compression, loads are 38 to 50% of the member's CPU and the transport 13 to 16%. In the last row every arrival reloaded the blocks for its revision: 14.7 GB were reused for 23 GB sent, and
planning those blocks was 14% of the CPU. The next step would be to extend a block to a new revision without a walk, when no event in between touches its range.
