# What the fixes of 0.5.0 cost in the storm

`bin/levee-bench storm plain --roofline=false` at full scale, in three alternating pairs of 8d1d636 (0.4.0) and a7fe76d, on one AMD EPYC virtual machine with 32 cores that ran nothing else.
Each commit used its own `make build`, and each run a random seed. No run was discarded or repeated, and none preceded these. [cost-of-fixes.md](cost-of-fixes.md) has the same for 0.3.0.

| Run | Commit | Verdict | Storm, s | Lists only, s | Write p99, ms | Watch lag p99, ms | Failed writes | Memory, MiB | Server CPU, s/GB | Load, s | Steal before and in the storm, cores |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 8d1d636 | Valid | 57.4 | 53.4 | 157 | 179 | 0 | 1,512 | 1.00 | 59.3 | 0.0, 0.2 |
| 2 | a7fe76d | **Invalid** | 232.8 | 177.1 | 2,212 | 2,032 | 0 | 1,526 | 0.78 | 60.9 | 17.6, 14.6 |
| 3 | 8d1d636 | Valid | 56.7 | 51.6 | 86 | 103 | 0 | 1,506 | 0.95 | 63.0 | 0.2, 1.3 |
| 4 | a7fe76d | Valid | 64.5 | 58.3 | 79 | 88 | 0 | 1,534 | 0.98 | 62.8 | 0.3, 3.0 |
| 5 | 8d1d636 | Valid | 68.7 | 63.3 | 91 | 106 | 0 | 1,526 | 1.03 | 63.3 | 0.4, 4.0 |
| 6 | a7fe76d | Valid | 65.0 | 59.5 | 91 | 107 | 0 | 1,521 | 0.87 | 67.8 | 0.3, 3.0 |

The seeds, in that order: 7461064604206002382, 14083217740765683197, 6948367383279806590, 7860520262130708893, 2357277049378047393 and 11159512833719546992.

- Run 2 exceeded the limits of 1 s for the write p99 and 2 s for the watch lag p99. It had no wrong answer and no leader change.
  The hypervisor withheld about half of the cores, from before the storm on. That is the likely cause, but no run of 0.4.0 had such steal, so these runs do not show that 0.4.0 would have been valid.
- The two valid runs of a7fe76d took 13% longer than the median of 0.4.0, and lie within its range. The times rise with the steal: 0.4.0 took 57 s with up to 1.3 stolen cores and 69 s with 4, and a7fe76d took 65 s with 3.
  So the runs show no cost, and cannot exclude one of about a tenth.
- The CPU time of a whole valid run, with its clients, was 2,290 to 2,523 s for 0.4.0, and 2,466 and 2,515 s for a7fe76d.
