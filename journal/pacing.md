# Pacing: keeping writes alive while lists take the CPUs

All runs are `levee-bench storm` at full scale: five members and their clients on one 32-core virtual machine. One run each.
"Idle" runs had the machine to themselves. In "shared" runs, compilers and tests took 5 to 40% of it, so compare their latencies and
not their times.

## The problem

The first full storm ([baseline.md](baseline.md)) listed 459 GB in 45 s within the budget, and 72% of the writes failed. The pacer
of that commit ran block loads on four workers, which idled when the commit latency passed 40 ms.

I expected to find the write path starved inside the members. It was not: in the middle of the collapse the commit latency was 15 to
80 ms, and four of five members had at most one pending proposal. `vmstat` showed 105 to 230 runnable threads on 32 cores. Loads are
only a fifteenth of the listed bytes. The rest is sending, which happens on grpc-go's writer goroutines, one for each connection, and
no worker limit covers them. They and the controllers' readers took the machine, and each other thread got a fifth of a core. The
benchmark's writer process was the first to fall behind. It then made things worse by itself: with tens of thousands of goroutines on one
channel, stack shrinking (`runtime.adjustsudogs`) is quadratic. That was a bug of the benchmark and is fixed, but any client or
member on the same CPUs starves in the same way.

## Options

| Option | Why, or why not |
|---|---|
| Lower the priority of the controllers in the benchmark | It would make the figure valid and the server no better. Not done |
| Admit fewer lists | Lists share scans only while they run together, and one fast client can use several cores anyway |
| A limit on pieces in flight | A slow client would hold a permit, and it does not bound the readers' CPU on the same machine |
| **A limit on list bytes per second, set by feedback** | Chosen. A blocked client takes none of it, and waiting in FIFO order keeps the cursors together |

## The signal

| Signal and target | Threads per member | Machine | Storm | Write p99 | Verdict |
|---|---|---|---|---|---|
| None | 32 | idle | 46.0 s | 20.4 s | Invalid |
| Go's scheduling latency, mean 0.5 ms | 32 | idle | 48.8 s | 31.9 s | Invalid |
| The same | 6 | idle | 62.3 s | 733 ms | The first valid storm |
| The same, mean 1.5 ms | 6 | idle | 54.1 s | 22.8 s | Invalid |
| Also the kernel's run queue: wait 0.5 times the run time | 8 | shared | 156.6 s | 106 ms; mostly 11 to 24 ms in a 5 s window | Valid, with a quarter of the machine idle |
| The same, 2 times | 8 | heavily shared | 144.2 s | 432 ms | Valid; the lists yielded to the compilers |
| The same, 1.5 times | 8 | shared | 75.6, 88.2 s | 148, 122 ms | Chosen at first; see below |
| The same, after later work on the write path | 8 | shared | 55.3 s | 114 ms | |

The writer's fix came with the fifth row, so the table does not separate its gain from the signal's. The target of 1.5 was picked between
two noisy runs.

**Wrong guess: the runtime's own metric is enough.** `/sched/latencies` is portable, and other databases pace by it. Its mean stayed
at 0.1 to 2 ms with 136 threads runnable. Most samples are hand-offs to a thread that is already running, and a thread that the kernel
preempts in the middle of a goroutine adds no sample. It does show a process with more work than threads, which is the case on a machine of its own, so
both signals remain. The second is the sum of `/proc/self/task/*/schedstat`. It describes this process alone, so it also holds under a CPU
quota or a cpuset, where the machine's load average or pressure would not.

**The controller** multiplies the rate by up to 1.1 or down to 0.6 every 50 ms, and adds a constant. Multiplying alone keeps any
unfairness between members that share the CPUs; the constant makes their rates converge. Without load the limit doubles, and after a pause there is
none, so a lone list is not slowed. A minimum of 256 MiB/s keeps a busy neighbor from stalling lists until they are compacted.

**Threads.** A member used a thread per core of the machine. In the transport experiment, a Put cost 287 µs of CPU with 32 and 136 µs with
4, because of wakeups. The default is now one thread per 256 MiB of budget, and at least 4; `GOMAXPROCS` overrides it.

## The ratio was the wrong signal

On a quiet machine that version took 73 and 76 s. It listed 90% of the bytes in 44 s, and then one or two members stayed near the minimum rate for 20 s with
4 to 6 cores idle. I had read this as the leader being slower. Logging each member's signal showed a positive feedback: a member that sends little has
threads that run briefly, so its wait per unit of running time is *higher*. Throttled members measured 1.2 to 2.2, and the unthrottled ones 0.4 to 1.3 at the same moment.

The signal is now the wait per time slice, from the third field of `schedstat`. That is what each hop of a write pays. To sweep a target with few turns on
the machine, one storm of 600 controllers read it from a file that changed every 10 s:

| Signal | Target | Lists, GB/s | Write p99 of 5 s, ms | Rates of the five members |
|---|---|---|---|---|
| Ratio | 0.75 | 7.2 to 7.7 | 44 to 93 | Not logged; four of five were above the target |
| | 1.5 | 12 | 82 to 103 | |
| | 3 | 14.3 to 15.5 | 141 to 177 | |
| | 6 | 12.6 to 13.2 | 281 to 334 | |
| Wait per slice | 0.25 ms | 9.2 to 9.4 | 35 to 38 | Within 26% |
| | 0.5 ms | 15.0 to 15.3 | 58 to 75 | 2.1 to 5.6 GB/s |
| | 0.75 ms | 15.8 to 16.4 | 113 to 151 | 2.2 to 5.1 GB/s |
| | 1 ms | 16.3 to 17.4 | 142 to 163 | Within 35% |

The second sweep also had 20 minutes of other changes to watches and the write path, so the two halves do not isolate the signal's gain.

Some unfairness remained, because the controller settles at `rate = increment / (0.1 * (load - 1))`: with 32 MiB and 3 GB/s, a difference of 10% in the measured load
is most of the range. The increment is now 96 MiB, with lower targets (0.4 ms for threads, 0.5 ms for goroutines) so that the equilibrium stays near 0.5 ms. The goroutine
wait does rise with a member's own rate, so its lower target restrains the fastest member. The storm then took 42.6 s with a write p99 of 81 ms. The last run
before this change, which already had the faster watch catch-up, took 53.3 s with 103 ms.

## Not built

- **Huge pages.** On this virtual machine `MADV_HUGEPAGE` took a random memory access from 380 to 232 ns and a cold 16 KiB copy from 0.14 to 0.11 s/GB. That is about 2 to 3% of the
  storm's CPU. The first touch cost up to 3.6 s/GB, and Go's scavenger and the budget both count in small pages.
- **Sending without grpc-go's copy into its write buffer.** The copy is 4.7% of the machine, but mostly for cache misses, which the kernel's copy would take over.
  Without that buffer grpc-go gives no flush signal, so a Put's response would be three system calls.
