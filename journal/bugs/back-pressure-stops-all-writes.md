# Back-pressure refused every Put for 22 s

**Found by** the random overload benchmark in 128 MiB, seed 790060384, after a round that wrote keys of 6.5 kB. `--first-round 15 --duration 75s` on two cores repeated it with a gap of 6 s, and the store's metrics showed the cause.
The whole run, repeated at 8f7433be, had two such gaps in other rounds: 15.9 s with 68 runs, and 12.0 s with 73.

**Causes.** Back-pressure is complete at 48 runs of the value store. The copier ignored that limit, and turned its backlog into further runs while no write was admitted: 62 in that repetition.
Merges take the newest runs first, so they started on each of these, and completed few. The writes waited for the whole backlog, while the expansion of a deletion competed for the CPUs.
Also, a merge lowers the count only when it ends, and a Put of 33 bytes waited for that like one of a megabyte.

**Fix.** The background copier waits at 48 runs, unless the disk is nearly full. Complete back-pressure still admits 64 KiB per second, except at the memory limit of small index tables, which no rate of bytes bounds.
The whole run is valid at 0dabaaef, with at most 48 runs. Those three rounds had gaps of at most 0.7 s.

**Cost.** While the copier waits, the log keeps its values. A member that cannot merge the writes of other members' clients now collects log instead of runs, until its disk is nearly full.

**Limit.** A Put above 64 KiB still waits for the end of one merge, and is refused after 5 s. Smaller Puts take the rate before larger ones.

**Tests.** `TestCopierAddsNoRunAtCompleteBackPressure` and `TestSmallWritesPassCompleteBackPressureAtABoundedRate`.
