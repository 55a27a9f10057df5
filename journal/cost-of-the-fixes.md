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

## At 2580f30

The same method.

| Run | Commit | Verdict | Storm, s | Lists only, s | Write p99, ms | Watch lag p99, ms | Failed writes | Memory, MiB | Server CPU, s/GB | Load, s | Steal before and in the storm, cores |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 8d1d636 | **Invalid** | 130.6 | 111.4 | 3,277 | 897 | 0 | 1,509 | 0.55 | 80.0 | 7.0, 11.1 |
| 2 | 2580f30 | Valid | 96.1 | 82.4 | 136 | 156 | 0 | 1,512 | 0.83 | 71.6 | 6.1, 7.3 |
| 3 | 8d1d636 | Valid | 72.2 | 66.5 | 119 | 154 | 0 | 1,491 | 0.84 | 69.9 | 6.8, 4.5 |
| 4 | 2580f30 | Valid | 49.9 | 46.5 | 55 | 67 | 0 | 1,525 | 0.86 | 77.7 | 0.5, 0.0 |
| 5 | 8d1d636 | Valid | 51.9 | 48.3 | 69 | 80 | 0 | 1,511 | 0.91 | 52.3 | 0.0, 0.6 |
| 6 | 2580f30 | Valid | 60.6 | 56.4 | 73 | 84 | 0 | 1,516 | 1.02 | 55.9 | 0.0, 1.3 |

The seeds, in that order: 16515799689155944760, 7444107360755103054, 14143986271055041564, 16669614045783208563, 7012740378605987680 and 10307830841809562182.

- Run 1, of 0.4.0, exceeded the limit of 1 s for the write p99, while the hypervisor withheld 11.1 cores. No run had a wrong answer, a leader change or an OOM kill.
  So 0.4.0 can also be invalid under high steal. That supports steal as the cause of the invalid run of a7fe76d (14.6 cores), but does not prove it.
- The median of 2580f30 is 60.6 s (49.9 to 96.1). That of the two valid runs of 0.4.0 is 62.05 s (51.9 to 72.2), or 72.2 s with the invalid run.
  Sorted by the steal in the storm, the six runs are also sorted by time, whatever the commit. The three with at most 1.3 stolen cores took 51.9 s for 0.4.0, and 49.9 and 60.6 s for 2580f30.
  So the runs show neither a cost nor a gain, and cannot exclude a cost of about a tenth.
- The CPU time of a whole valid run, with its clients, was 2,162 and 2,688 s for 0.4.0, and 2,285 to 3,034 s for 2580f30.

## With 400 stalled watchers, at 5378fb6

The same method, with `--stalled-watchers 400`. Both servers ran under the `levee-bench` of 5378fb6, because that of 0.4.0 lacks the flag. The steal was at most 0.5 cores.
Every run was valid and had no failed write. In each, all 400 watchers were evicted, and resumed after the named revision without a gap.

| Run | Commit | Storm, s | Lists only, s | Write p99 before and in the storm, ms | Watch lag p99, ms | Memory, MiB | Seed |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | 8d1d636 | 55.5 | 51.2 | 18, 72 | 116 | 1,531 | 17747977621525062557 |
| 2 | 5378fb6 | 51.7 | 48.1 | 113, 54 | 104 | 1,508 | 14665044369373780621 |
| 3 | 8d1d636 | 53.7 | 50.0 | 42, 66 | 111 | 1,536 | 5017880338116921551 |
| 4 | 5378fb6 | 52.7 | 49.1 | 155, 56 | 102 | 1,521 | 4351232743878082472 |
| 5 | 8d1d636 | 53.2 | 49.3 | 34, 78 | 117 | 1,529 | 16695590611191528697 |
| 6 | 5378fb6 | 53.4 | 49.3 | 35, 51 | 104 | 1,533 | 3521284993623285622 |

On this quiet host the fixes cost nothing in the storm: the medians are 53.7 and 52.7 s. In the 20 s after the load, two of three runs of 5378fb6 had a write p99 above 100 ms, and no run of 0.4.0. That was not diagnosed.

## At a09086b

`plain` by the first method. Every run was valid and had no failed write.

| Run | Commit | Storm, s | Lists only, s | Write p99 before and in the storm, ms | Watch lag p99, ms | Memory, MiB | Steal, cores | Seed |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 8d1d636 | 60.9 | 56.5 | 111, 111 | 122 | 1,514 | 1.9 | 6459302100056394388 |
| 2 | a09086b | 52.8 | 49.6 | 50, 80 | 91 | 1,503 | 0.2 | 3724823335863524649 |
| 3 | 8d1d636 | 57.8 | 53.7 | 36, 75 | 90 | 1,509 | 0.4 | 6403444870079898898 |
| 4 | a09086b | 54.6 | 50.7 | 38, 54 | 69 | 1,525 | 0.1 | 6202519101197003833 |
| 5 | 8d1d636 | 54.0 | 50.4 | 16, 61 | 70 | 1,526 | 0.3 | 16700183954898494260 |
| 6 | a09086b | 51.8 | 48.1 | 129, 58 | 67 | 1,511 | 0.1 | 15443559817480577768 |

The medians are 57.8 and 52.8 s. That shows no cost. It shows no gain either, because each run of 0.4.0 had more steal.

## With a follower paused for ten minutes, at 715528b

`storm plain --roofline=false --stopped-follower=10m`, three runs by the first method. The follower resumes as the storm begins, and the controllers use the other four members.
Every run was valid, and had no failed write, leader change or OOM kill. Release 0.4.0 was not run with a pause.

| Run | Storm, s | Write p99, ms | Watch lag p99, ms | Memory, MiB | Peak disk use, GB | Steal, cores | Seed |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 64.9 | 127 | 146 | 1,544 | 11.9 | 0.4 | 13564288834617767796 |
| 2 | 152.6 | 196 | 224 | 1,540 | 10.4 | 10.9 | 10261854548863762215 |
| 3 | 77.9 | 182 | 227 | 1,529 | 10.5 | 4.1 | 17190088605991155227 |

## At b4797b3

`plain` by the first method, on a quiet host: the steal was at most 0.4 cores. Every run was valid and had no failed write.

| Run | Commit | Storm, s | Lists only, s | Write p99 before and in the storm, ms | Watch lag p99, ms | Memory, MiB | CPU time of the run, s | Seed |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 8d1d636 | 52.2 | 48.7 | 76, 72 | 87 | 1,507 | 2,338 | 10041650199535017 |
| 2 | b4797b3 | 50.1 | 46.7 | 16, 49 | 61 | 1,523 | 2,206 | 542921686254179629 |
| 3 | 8d1d636 | 52.6 | 48.6 | 53, 62 | 77 | 1,520 | 2,230 | 7501626501339439753 |
| 4 | b4797b3 | 52.6 | 48.8 | 105, 58 | 72 | 1,518 | 2,249 | 4033206086834987729 |
| 5 | 8d1d636 | 54.3 | 50.3 | 83, 53 | 71 | 1,520 | 2,274 | 9577191423486011185 |
| 6 | b4797b3 | 51.1 | 47.3 | 225, 51 | 64 | 1,522 | 2,235 | 16533784133371198015 |

The medians are 52.6 and 51.1 s, and the ranges overlap, so the fixes cost nothing that these runs can show. The write p99 in the 20 s after the load again exceeded 100 ms in two runs, and is still undiagnosed.

## With 400 stalled watchers, at 715528b and 1871630

Both commits are of 0.5.0. The later one has a queue for watch streams that was [partly undone](bugs/goroutines-of-waiting-watch-streams.md) afterwards.
Every run was valid and had no failed write. In each, all 400 watchers were evicted and resumed.

| Run | Commit | Storm, s | Write p99 before and in the storm, ms | Watch lag p99, ms | Memory, MiB | Steal, cores | Seed |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | 715528b | 69.1 | 142, 96 | 135 | 1,533 | 4.6 | 1016326535710493823 |
| 2 | 1871630 | 61.7 | 47, 144 | 185 | 1,521 | 1.5 | 13447880914999148311 |
| 3 | 715528b | 55.9 | 41, 72 | 116 | 1,522 | 0.8 | 4970019046662649771 |
| 4 | 1871630 | 54.6 | 92, 59 | 109 | 1,514 | 0.3 | 4788766584571414183 |
| 5 | 715528b | 52.1 | 129, 53 | 99 | 1,512 | 0.2 | 4519298203294063559 |
| 6 | 1871630 | 54.9 | 93, 58 | 105 | 1,520 | 1.2 | 3934419116824918288 |

## At c978fdf, the last change of the product

`plain` by the first method. Every run was valid and had no failed write.

| Run | Commit | Storm, s | Lists only, s | Write p99, ms | Watch lag p99, ms | Memory, MiB | Steal, cores | Seed |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 8d1d636 | 54.2 | 50.0 | 104 | 126 | 1,540 | 0.1 | 6594563457850702533 |
| 2 | c978fdf | 52.3 | 48.9 | 55 | 69 | 1,537 | 0.1 | 15904387519709155308 |
| 3 | 8d1d636 | 51.9 | 48.6 | 88 | 106 | 1,522 | 0.1 | 14962117225912967477 |
| 4 | c978fdf | 61.7 | 56.8 | 112 | 130 | 1,512 | 1.7 | 10812666540596803118 |
| 5 | 8d1d636 | 54.2 | 50.4 | 54 | 66 | 1,515 | 0.2 | 5632207739619730387 |
| 6 | c978fdf | 54.7 | 51.0 | 53 | 65 | 1,519 | 0.3 | 15771863304641575178 |

The medians are 54.2 and 54.7 s. The slowest run had the most steal.
