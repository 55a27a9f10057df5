# One scheduler for bulk work

**Problem.** Release 0.1.0 had a CPU limiter in MiB/s of one machine, a different one for the link, worker idling by commit latency, merge idling, and nothing for the disk.
Watch catch-up bypassed the first, and snapshots the second. [pacing.md](pacing.md) and [separate-machines.md](separate-machines.md) found the signals, which are kept.

## Costs

| Option | Verdict |
|---|---|
| Callers declare CPU time and disk bytes | They do not know what the page cache holds |
| A step's wall time | It includes the wait for a CPU, so load raises the charge, and it cannot tell the disk from the CPU |
| **The counters of the step's thread** | Chosen. Four system calls give its CPU time, and the blocks that it really read or dirtied |

Sending happens on grpc-go's goroutines, so it must be estimated. Learning it from the process's CPU time would charge a rise in writes to the lists, and lower their minimum rate when it matters.
It is 30 times a memory copy, timed once at the start. An error only shifts the shares of sending and loading, because the rate is learned in the same unit.
Disk operations are not counted: the learned rate in bytes is that of the current mix.

## The controller, in simulation

The real scheduler runs in virtual time against FIFO models of a link and a disk, and an M/M/1 model of the CPUs (`internal/resource/admission/simulation_test.go`).
Figures are the bottleneck's utilization, and in parentheses its p95 delay in units of the target. Each row adds one change.

| Version | 1 Gbit/s, 80 ms | 40 MB/s disk | 100 MB/s disk, 60 ms fsync | Link, 100 ms fsync | Link, 20 ms jitter | Link, 100 ms jitter |
|---|---|---|---|---|---|---|
| No scheduler | 100% (25) | 100% (9.2) | 100% (4.0) | 100% (8.4) | | |
| Gains on the load and its change, equal for all resources | 68% (13) | 67% (5.1) | 40% (2.0) | 49% | 13% | |
| The change counts in absolute time; gains fall with the age of the measurement | 100% (2.3) | 96% (5.0) | 98% (1.7) | 93% | 45% | |
| A step's expected cost is charged at its start; idle time is not part of the first interval | 100% (2.3) | 100% (1.3) | 100% (1.7) | 64% | 100% | 77% |
| Without bulk work, the baseline is the delay | The same | The same | 100% (2.3) | 100% | 100% | 58 to 67% |
| Three attempts to repair the baseline's test | The same | The same | 100% (2.8) | | 100% | **31** to 100% |
| **A probe measures the baseline** | 95% (3.7) | | | | 94% | 92% |

The CPU scenarios gave 91 to 93% (1.6 to 2.7) in every version, from 2 cores to five members on 32.

**Wrong guess: the controller's own cuts reveal the baseline.** It rose when the rate had halved and the delay had not. With jitter near the target the load is 1 at any rate, so the rate
drifts, never halves within one overload, and stays wherever it is. One run in ten ended at a third of the link, and only repetition showed it. A probe now lowers the rate to 70% for 0.7 s,
every 8 s at the target and every second far above it, and takes the remaining delay as the baseline. It costs 2 to 5%. A probe at 50% gave 92 to 93% in twelve of twelve runs, but overshot afterwards at 80 ms (4.5).

**A limit.** With all three resources within 10% of each other and only half a core free, lists form convoys behind steps of 3 ms. Utilization is 85%, and the CPUs are full in over 5% of the intervals.

The disk's signal is the duration of a log append plus that of the last apply, because a throttled cloud disk limits reads and writes separately. The commit latency included the distance to other members, and their disks.

## Short lists have their own class

Connections take turns, so a list of two chunks waited for one turn of every list in a storm, for its load and again for its send.
`levee-bench compare --rows list-small-in-storm --data-sets 100000x3kB --members 3 --duration 4s` reads lists of 300 kB. On an 8-core VM, with two runs of the first two rows and one of the others:

| Variant | Lists per second | p99, ms |
|---|---|---|
| 9b7248b, where no limit applies to short lists | 1,510 | 32 |
| One class for all lists | 440 | 85 |
| A class for the sends of short lists | 911 | 56 |
| That, and no send tokens for a response of up to 1 MiB | 1,080 | 47 |
| **A class for their sends and loads** | 1,100 | 45 |
| That, and no send tokens for a response of up to 1 MiB | 1,360 | 45 |

The variants without tokens were rejected, because many such lists could then fill the link that writes need.
In three later runs with a longer warm-up, the chosen one gave 1,030 against 2,080 for 9b7248b, so half of the rate is still lost.
A wrong guess for the rest: separate limits on the running loads of short and long lists gave 1,130 against 1,190.

## Open: the CPU controller over a longer run

In the simulation of 4 cores with local clients, [the p95 delay misses its target](bugs/lists-exceed-cpu-delay-target.md).

## On real members

`storm plain --scale 0.2 --members 3 --memory-limit 512MiB` on an 8-core VM took 16.0, 16.5 and 15.0 s with the first version, against 9.8 and 11.7 s for release 0.1.0, at similar write latencies.
The first 5 s carried a third of the release's bytes, because the limit started from the first interval's use. It now starts from a quarter of the cores. The same commit raised `fairnessFraction` from 0.07 to 0.12
and lowered the target from 0.45 to 0.4 ms, which by calculation equals the old limiter on both small and large members. The gain of that commit alone was not measured.
