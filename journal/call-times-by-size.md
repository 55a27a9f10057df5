# Calls whose time follows the store, not the answer

`BenchmarkScale/calls` in milliseconds, with 8-byte values, one member and its client on 4 shared cores, one run each. The machine was busier in the smaller run, so compare only within a size.

| Call | Levee, 100,000 keys | etcd | Levee, 2 million keys | etcd |
|---|--:|--:|--:|--:|
| load | 1712.25 | 1893.44 | 12475.93 | 18496.46 |
| Put | 3.68 | 1.72 | 0.62 | 0.90 |
| Get | 0.10 | 0.76 | 0.27 | 0.48 |
| Txn | 3.57 | 5.31 | 0.70 | 1.16 |
| DeleteRange of no key | 3.92 | 3.49 | 0.73 | 1.02 |
| DeleteRange of 1,000 | 8.38 | 17.01 | 3.97 | 5.08 |
| Range limit 500 | 21.07 | 33.33 | 359.29 | 277.33 |
| Range limit 500, repeated | 8.92 | 33.54 | 1.20 | 309.43 |
| Range count | 1.24 | 28.34 | 0.61 | 266.42 |
| Range count, repeated | 1.26 | 26.57 | 0.93 | 280.32 |
| Range last key | 0.90 | 244.35 | 0.71 | 3453.78 |
| Range last key, repeated | 0.89 | 226.83 | 0.50 | 3135.73 |
| Range first created | 47.47 | 195.07 | 536.26 | 3395.19 |
| Range first created, repeated | 36.19 | 188.25 | 617.80 | 2223.63 |
| Range min_mod_revision | 33.59 | 163.42 | 477.61 | 1910.06 |
| Range min_mod_revision, repeated | 37.76 | 175.82 | 588.48 | 2106.30 |
| Range keys | 156.50 | 157.36 | 1592.39 | 2522.85 |
| Range keys, repeated | 144.36 | 126.61 | 1456.48 | 1681.56 |
| Txn with a range compare | 33.75 | 169.69 | 428.57 | 2544.77 |
| Watch of one key from revision 1 | 103.72 | 191.54 | 441.96 | 1132.98 |
| LeaseGrant | 1.40 | 2.72 | 0.55 | 0.54 |
| LeaseKeepAlive | 0.31 | 0.55 | 0.30 | 0.19 |
| LeaseTimeToLive | 0.22 | 0.25 | 0.30 | 0.18 |
| LeaseTimeToLive of 20,000 | 77.98 | 24.73 | 12.84 | 6.54 |
| LeaseLeases | 0.16 | 1.22 | 0.22 | 0.28 |
| LeaseRevoke of 20,000 | 22.46 | 156.88 | 12.00 | 107.49 |
| Status | 2.78 | 2.87 | 1.03 | 0.82 |
| MemberList | 0.36 | 0.73 | 0.30 | 0.24 |
| Alarm | 0.12 | 1.90 | 0.24 | 0.54 |
| HashKV | 64.42 | 72.41 | 1531.98 | 1111.91 |
| Snapshot | 362.35 | 75.13 | 1369.36 | 412.39 |
| physical Compact | 262.96 | 2115.32 | 541.55 | 26715.19 |
| Defragment | 330.29 | 206.68 | 6886.80 | 2821.88 |
| restart after SIGKILL | 215.58 | 1109.03 | 210.66 | 4859.56 |
| new member | 908.36 | 329.31 | 829.70 | 7045.84 |
| MoveLeader | 12.59 | 113.89 | 8.87 | 105.35 |

**`LeaseTimeToLive`** searched the whole index twice if its keys exceeded 256 KiB, so its ratio grew with the store. It now reads the lease's own rows and checks the later events,
and searches only after a key was detached. The smaller run is from before that change, and the larger from after it.

**Still slower than etcd at 2 million keys:** `Snapshot` (3.3 times), `Defragment` (2.4), `LeaseTimeToLive` (2.0), `HashKV` (1.4) and the first page of a range (1.3).

**The first key behind 500,000 deleted ones**, with [empty ranges](pending-deletions.md#runs-of-deleted-keys):

| Deleted | First read: Levee, etcd | Repeated | 1 s after a compaction |
|---|--:|--:|--:|
| As a range | 0.5, 105 | 0.2, 94 | 0.6, 0.8 |
| One by one | 205, 123 | 0.7, 143 | 0.8, 6.3 |

The first read behind single deletes still walks them. A first read that comes only after the compaction was not measured.

## Where the Maintenance calls spend their time

One run at 6e4f15d with the same 2 million keys. The 4 cores also ran a build, so these are the member's CPU seconds, background work included.

| Call | After the load | After a `Defragment` | In the profile |
|---|--:|--:|---|
| `Defragment` | 3.6 | 1.0 | The first call spent 2.3 s in the index seeks of `livenessChecker.IsLive`, one for each record, and 0.6 s compacting the index. Copying the records took under 0.2 s |
| `HashKV` | 2.2 | 0.75 | The second call spent 0.30 s walking the index, and 0.34 s reading and hashing values |
| `Snapshot` | 1.4 | 0.6 | The first call spent 0.35 s counting keys for the manifest before its first byte, and 0.41 s reading, verifying and sending 194 MiB on one goroutine |

Only the first of these changes was built, [later](#stepping-in-liveness-checks):

- `IsLive` could try `NextWithLimit` before it seeks, because the records of a full merge are neighbors in the index. Background merges use it too.
- `Defragment` rewrites every run, even if nothing was reclaimed since its last rewrite. Skipping one needs an exact record of that: sampled estimates can miss garbage.
- The store could keep the number of live keys beside its data size. A backup could read its next chunk while it sends the current one.

## Stepping in liveness checks

Pebble never uses its cheap forward seek when a limit is given, so each record cost a full seek. Since b3f7073, `IsLive` first tries the next row, and gives that up after 16 failures in a row.
The same 2 million keys, on 3 shared cores, in milliseconds. The two later runs alternated with etcd's.

| Call | Before | After | etcd |
|---|--:|--:|--:|
| `Defragment` | 5,217 | 2,234, 2,265 | 3,027, 1,654 |
| `Snapshot`, unchanged | 1,619 | 1,577, 1,247 | 633, 770 |
| `LeaseTimeToLive` of 20,000, unchanged | 12.3 | 13.5, 10.5 | 9.2, 6.3 |
| `HashKV`, unchanged | 945 | 977, 1,176 | 1,520, 1,647 |
| First page of a range, unchanged | 516 | 457, 561 | 318, 452 |
| New member, unchanged | 865 | 1,158, 850 | 7,050, 4,695 |

`Snapshot` is still 1.6 to 2.5 times slower, and `LeaseTimeToLive` 1.5 to 1.7. The latter walks a large lease's rows up to three times, because a message starts with its length.
A stored key count would save a quarter of `Snapshot`, but it changes the format, and was not built. The table at 10 million keys was not measured.
