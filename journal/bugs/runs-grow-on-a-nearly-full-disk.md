# The value store's runs grow without limit on a nearly full disk (open)

**Found by** a tester of the [fix for back-pressure](back-pressure-stops-all-writes.md). Release 0.4.0 has it too.

**Symptom.** A sole member in 128 MiB has 550 MiB of keys on a file system of 1 GiB. 64 writers overwrite values of 8 KiB, with a compaction every second.
The run count rises by about one a second, far above the limit of 48. When space is added, the Puts nearly stop for 8 to 14 s, and some get `too many requests`. No key was wrong or lost.

**Cause.** On such a disk the working space is two files. `chooseRunCountTask` merges only four or more of the newest runs, and only if the largest file of each fits. So a run of a few MiB is never merged again.
Without such a task, `CanReduceRunCount` is false and the run count delays no write, because that delay would never end. `chooseGarbageMerge` needs 30% of garbage, but files are rewritten alone at 1/24.
With space, every merge fits, and back-pressure is complete until the count is below 48.

**Failed attempt.** Above 36 runs on a nearly full disk, `chooseTask` merged any adjacent runs that fit, with the fewest bytes per removed run, before it rewrote files.
That bounded the count and removed the stall, but the member raised `NOSPACE` far more often. The script disarms the alarm every second; a real cluster would refuse Puts until an operator does.

| Two runs of 180 s each | Most runs | Stall after adding space | Intervals of 4 s with `NOSPACE`, of 45 | Puts |
|---|---|---|---|---|
| Unchanged | 184, 288 | 9 s, 10 s | 1, 0 | 366,000, 559,000 |
| The attempt | 40, 38 | None | 5, 28 | 658,000, 814,000 |

The likely reason is that those merges delay the rewrites that free space, while the lower count throttles the writers less. A fix probably needs back-pressure on the free space too, which would not slow the clients of other members.
Applying back-pressure at 48 runs without a merge that fits was not tried: it would limit Puts to 64 KiB/s until space is added.

**Remedy.** Add space before the disk is nearly full. With 3 GiB, the same load has 4 runs and no stall.

**Test.** `TestRunCountIsBoundedOnANearlyFullDisk` is expected to fail. Its case passes with the attempt.
