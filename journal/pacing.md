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
| **The same, 1.5 times** | 8 | shared | 75.6, 88.2 s | 148, 122 ms | Chosen |
| The same, after later work on the write path | 8 | shared | 55.3 s | 114 ms | |

The writer's fix came with the fifth row, so the table does not separate its gain from the signal's. The target of 1.5 was picked between
two noisy runs, and has not been swept on an idle machine.

**Wrong guess: the runtime's own metric is enough.** `/sched/latencies` is portable, and other databases pace by it. Its mean stayed
at 0.1 to 2 ms with 136 threads runnable. Most samples are hand-offs to a thread that is already running, and a thread that the kernel
preempts in the middle of a goroutine adds no sample. It does show a process with more work than threads, which is the case on a machine of its own, so
both signals remain. The second is the sum of `/proc/self/task/*/schedstat`. It describes this process alone, so it also holds under a CPU
quota or a cpuset, where the machine's load average or pressure would not.

**The controller** multiplies the rate by up to 1.1 or down to 0.7 every 50 ms, and adds a constant. Multiplying alone keeps any
unfairness between members that share the CPUs; the constant makes their rates converge. Without load the limit doubles, and after a pause there is
none, so a lone list is not slowed. A minimum of 256 MiB/s keeps a busy neighbor from stalling lists until they are compacted.

**Threads.** A member used a thread per core of the machine. In the transport experiment, a Put cost 287 µs of CPU with 32 and 136 µs with
4, because of wakeups. The default is now one thread per 256 MiB of budget, and at least 4; `GOMAXPROCS` overrides it.

## What the profile shows next

- A storm costs about 1,500 CPU seconds. The write path takes 1.6 to 1.9 cores per member before the storm, and its clients 4 more. Both shrink
  under load, because batches grow.
- After its list, a controller's watch has 35 to 55 s of events to catch up on, about 30 GB in all. It ended 4 to 18 s after the last list, with most
  streams waiting for their client.
- grpc-go's client takes a buffer of 1 MiB for any message above 32 KiB, and clears all of it. For watch batches of 64 KiB that was 2.4% of the
  machine during catch-up. Batches of 32 KiB would avoid it at twice the messages; not tried.
- Value store merges that remain from the load take 0.28 cores per member in the storm. They could yield to the CPU signal too; not tried.
- Members finish their lists up to 16 s apart, and the machine is not full at the end.
