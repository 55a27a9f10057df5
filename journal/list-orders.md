# Descending lists, sorts and long keys

## The problem

Three kinds of read took more than linear time. A descending list was a sort, and a sort reads its range once for each heap that it fills. That heap was 9 MiB at 2 GiB, however much memory was free. A
limited Range over long keys walked its whole range for the count.

## Changes

- **A descending list walks the index backward.** The versions of a key then come oldest first, so after 16 of them two seeks skip the rest. Values are still read in ascending order, and encoded from the end of the piece.
  The alternative was to record split keys in the measuring walk and reverse each part in memory. It needs no reverse iterator, but a list with a small limit would walk the whole range.
- **A sort takes half of what its pool can borrow.** It is still quadratic beyond that. Spilling to disk was not built.
- **Count intervals have equal cost, not equal key counts**, on top of the boundaries for long keys in [read-memory.md](read-memory.md).

## Results

One member and a clientv3 program on an 8-core VM, one run each.

| Read | 0.1.0 | Now |
|---|---|---|
| 2 million keys with values of 100 bytes, at 2 GiB, ascending | 2.5 s | 2.2 s |
| Descending | 58.3 s | 3.0 s |
| Descending with limit 10, the first and the second time | 1.5 s, 1.6 s | 0.4 s, 0.7 ms |
| Sorted by `mod_revision` | 24.7 s | 10.8 s |
| 20,000 keys of 8,118 bytes with a common prefix, at 512 MiB, 64 callers: Get | 8,536/s | 11,107/s |
| The same, the rest of the prefix with limit 1 | 3/s | 1,649/s with 64 keys in an interval, 2,927/s with equal cost |

The last row opens two iterators, one for the key and one for the count. That was not profiled; with limit 100, index blocks were a quarter of the CPU time, because they hold whole keys.
