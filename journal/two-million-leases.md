# Two million leases in 2 GiB

**Problem.** Timers had a fixed 1% of the budget at 128 bytes each, so grants failed above 167,772.

| Option | Verdict |
|---|---|
| A fixed 12% | Takes 40% of the shared memory from every cluster |
| The same map and heap in shared memory | 256 MB, with two million objects for the garbage collector to mark. A Go map does not shrink, so the ledger would be wrong after a mass expiry |
| Timers on disk | A renewal would wait for the disk |
| Pages without pointers, linear hashing and a heap | 56 bytes. But a new term rebuilds the heap, which stopped apply for 182 ms with mixed TTLs. A renewal took 1.6 µs |
| **The same pages, with one deadline bound for each** | 48 bytes, charged as 64. A new term takes 7 ms, and a renewal 0.8 µs |

The heap is in the commit "Hold two million leases in 2 GiB". The times are from `BenchmarkTwoMillionTimers`, one run each.

Timers above 1% were already shown as a cache, but pools treated that memory as evictable, so connections could have claimed it too. It now counts as borrowed.
The limit is 1% of the budget plus 6% of its part above 128 MiB, where the floors leave little to share.

`BenchmarkScale/leases` with 2 million leases, one or two members and the client on 4 shared cores, one run:

| Grants | Restart | New member | Longest Put during MoveLeader | LeaseLeases | Expiry of all | Longest Put meanwhile | Leader's anonymous memory |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 83 s | 2.0 s | 9.3 s | 23 ms | 0.64 s | 47 s | 115 ms | 400 MiB |

## Other limits at 10 million objects of 32 GB

These follow from the code; the 32 GB were not loaded. There is no default quota. Key capacity refuses only keys above 256 bytes.
The index has about 0.5 GB, whose table metadata is far below the alarm at 24% of the budget. The 1,000 value files go through a cache of 512 descriptors, which reopens files and refuses nothing.
