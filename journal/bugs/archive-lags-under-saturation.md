# The archive fell minutes behind while writes saturated the CPUs

**Found by** the measurement of [continuous backup](../continuous-backup.md#lag-and-cost).

**How it showed.** Three members and their clients shared four cores, with 20,000 offered writes/s. After a pause of `levee backup` for 8 s, the archive's age rose by almost a second each second, to 128 s.

**Cause.** A watcher that is 5 s behind sends as bulk work, and from 20 s on it also loads as bulk work, behind other watchers' catch-up. That gets 6% of saturated CPUs, which is less than the writes produce.

**Fix.** The single watch of all keys of `levee backup` or `levee migrate` is live at any distance. In the same run, the age peaked at 20 s, and was below 3 s from 25 s after the pause on. At most 4 streams of a member get this, because any client can send the metadata.

**A wrong measurement.** With the command at the priority of the load generators, it got 0.12 of those cores, and fell behind with and without the fix. The runs above raised its priority.

**Cost.** A backup's catch-up competes with writes. The first snapshot of a chain is still bulk work.

**Tests.** `TestBackupCatchesUpWhileBulkWorkWaits`, `TestOnlyAFewSingleWatchesOfAllKeysBypassTheScheduler`.
