# Released watch buffers stayed live outside the ledger

**Found by** the random overload benchmark with five members of 2 GiB, seed 4101. Round 1000001 had 259 MiB of live memory above the ledger, against a limit of 220.
In it, 9,916 clients open a watch of old events at once, and leave after 828 ms.

**Cause.** `piecePool` kept released buffers in one `sync.Pool` per size class. A `sync.Pool` keeps its contents through one more collection, and each class keeps its own peak.
Heap profiles had up to 410 MiB of these buffers, although `watch_send` had at most 184 MiB in the sampled replays with three members, and nothing once the clients had left.

It was not garbage from a slow collection. In the replay with 148 MiB of excess, the collection with the most live heap (612 MiB) allocated 16 MiB while it ran.

**Fix.** The pools hold weak pointers, so the next collection frees a released buffer. Until then it is reused as before.

Alternating replays with `--first-round 1000001`, `GODEBUG=gctrace=1` and a heap profile after each collection, in MiB:

| Replay | Build | Above the ledger | Peak live memory | Buffers in the largest profile |
|---|---|---|---|---|
| Three members, 32 shared cores, 24 s | Before | 53, 59, 17 | 724, 782, 699 | 339, 409, 372 |
| | After | 0, 0, 0 | 562, 523, 527 | 192, 178, 162 |
| Five members, 4 shared cores, 22 s | Before | 0, 148 | 516, 631 | 170, 410 |
| | After | 0, 0 | 425, 377 | 198, 185 |

No replay reached the original 259 MiB, and the original run has no profile. Each replay nearly or completely filled its 16 GiB file system.

**Cost.** A buffer that is idle throughout a collection is allocated again afterwards. `BenchmarkFanOut` showed no difference beyond the noise of a loaded machine, in three alternating runs. The storm was not repeated.

**Limit.** The buffers of lists and the history's segments use plain `sync.Pool`s too. One profiled replay each of rounds 10 and 13 had no excess, so they were left alone.

**Test.** `TestReleasedPiecesAreFreedByTheNextCollection`. Without the fix, 96 of 96 buffers survive.
