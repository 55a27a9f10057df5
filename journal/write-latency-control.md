# Keeping writes fast while lists take the CPUs

**Problem.** With a fixed target of 0.4 ms for the CPU delay, `plain` had a write p99 of 135 ms, and yet left cores idle. A higher target alone only trades one for the other.
A write waits in two queues: Go's, while socket writes of lists occupy every thread, and the kernel's, for the time slice of another process.

## Each change by itself

The commit "Compare thread priorities, time slices and CPU delay targets" switches these between the storms of one cluster. Each cell is one storm: seconds / write p50 / write p99 in ms.
The reduced storm is `plain --members 3 --scale 0.2 --controllers 72 --write-rate 2000` on 5 shared cores. The full one ran on 32 cores, with up to 1 core of steal.

| Variant | Reduced, target 3 ms | Reduced, 0.4 ms | Full, 2 ms | Full, 0.4 ms |
|---|---|---|---|---|
| Nothing else | 10.7 / 64 / 169 | 10.4 / 37 / 121, 11.0 / 37 / 103 | 54.8 / 91 / 307 | 57.0 / 34 / 135 ¹ |
| Time slices of 0.1 ms | 12.9 / 40 / 117 | 11.2 / 30 / 84 | 52.5 / 72 / 266 | 61.0 / 36 / 167 |
| Time slices of 0.5 ms | | 11.6 / 31 / 88 | | |
| One socket writer | 10.7 / 28 / 78 | | | |
| That, and slices of 0.1, 1 ms | 12.5 / 18 / 52, 12.9 / 23 / 67 | | | |
| **That, and slices of 0.5 ms** | 11.1 / 15 / 46, 13.5 / 22 / 63 | 14.4 / 21 / 63 | | |
| Two writers (full: three), and slices of 0.5 ms | 10.8 / 27 / 82 | | 61.8 / 39 / 163 | |
| Socket writes on four threads at nice 10 | 11.3 / 19 / 87 | | 75.4 / 38 / 186 | |
| That, and slices of 0.5 ms; and one writer | 16.1 / 23 / 121; 34.1 / 6 / 20 | | | |
| One writer, and the member at nice -5 | 10.2 / 17 / 49 | | | |

1. On another cluster. On this one it had 4.5 cores of steal: 82.9 / 43 / 309.

- **Wrong guess: a low thread priority isolates for free.** It cost a third of the full storm's time. Raising the member's priority works, but needs a privilege.
- **Short slices** need none. They gained a fifth of the latency in the reduced storm, and nothing certain in the full one.
- **A few socket writers** gained the most. A writer is held only for the system call, which never blocks, so a slow client holds none. Encryption is outside it.
  Lists must not queue there, or priorities and the order of loads would be lost. So a mean wait above 3 ms for a writer also lowers the token rate.

## The controller

The measured latency of small writes moves the target for the CPU delay, and that delay sets the rate. Setting the rate directly was rejected by argument: all members see about the same latency,
whichever of them causes it, and a member without writes of its own would see none. The lower limit of the target is the old fixed one, so a slow disk or a distant leader cannot lower it further.

**The distance to the goal.** No variant has both a p99 of 50 ms and a shorter storm. In every full storm above, the members used 16 to 17 cores and 3.5 or more were idle.
The whole range of the limiter is about 15% of the storm's time against half of the write latency, so the rest has to come from the CPU time per byte.

## All of it together

The reduced storm, in alternating runs on new clusters:

| | Storm, s | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Before | 12.0, 12.6, 10.8 | 43, 46, 43 | 179, 128, 120 |
| After | 12.5, 15.1, 13.8 | 16, 18, 20 | 60, 75, 121 |

**It is a trade: the storm takes 17% longer.** No more cores are idle, so the likely cause is that faster writes form smaller batches. The rate was near its minimum in this storm, so it does not show the controller's own gain.

`namespaces` at that scale on 3 cores, one pair on a busy machine: before, 33 s and invalid with a write p99 of 1,319 ms; after, **58 s** and valid with 795 ms. On 5 cores it was 17 against 32 s.
The likely cause: the wait for a writer counted as a slow socket, and shrank the connection's writes. With that fixed, and other changes, one pair gave 12.6 s with the writers and 18.3 s without, at a p99 of 199 and 163 ms.

At full scale, one run each on different machines: `plain` went from 57.0 / 34 / 135 to 66.8 / 17 / 78, where the clients cost a fifth more. `production` stayed at 148 s, and its median fell from 115 to 92 s.

**Open.** The commit "Simulate the socket writers" adds them to the scheduler's simulation. On 8 dedicated cores, a quarter of the threads used only 59% of the 4 free cores, against 92% without the limit.
Twice as many writers while the CPUs have no queue gave 79%, or 4 GB/s. That is below the simulation's bound of 85%, so its tests still run without the writers.
With them, [local clients on 4 cores](bugs/lists-exceed-cpu-delay-target.md) had a p95 delay of 5 to 22 times the target, so that bug remains.

## Waves lost again

The commit "Admit long lists in waves with a bounded delay" holds a new list for up to 20 s while the member is saturated and no running list overlaps it. The bound was meant to spare the slow clients that
[earlier waves](list-sharing.md#waves-lost) delayed. In the simulation of lists, as seconds of the last / the median controller:

| Storm | Without | With |
|---|---|---|
| Plain | 41.7 / 41.7 | 41.1 / 41.1 |
| Mixed | 71.5 / 38.5 | 76.5 / 33.1 |
| Mixed, 0.7 cores | 98.6 / 93.8 | 97.6 / 91.9 |
| Mixed, slow disk | 77.6 / 57.3 | 84.5 / 56.5 |

Halving the median of a saturated storm needs an order among the running lists that knows which clients are slow. A member cannot see that in pages that rotate among members.
