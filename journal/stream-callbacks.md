# Watch streams wait and end without a goroutine each

**Problem.** An idle watch stream is charged 4 KiB and has no goroutine. Each wait started one, and so did its end. One large event for many streams, or one disconnect, therefore
took hundreds of MiB of [stacks outside the ledger](bugs/goroutines-of-waiting-watch-streams.md).

| Option | Result |
|---|---|
| Charge a stack to each stream | More than doubles the cost of an idle stream. Not built |
| Run the waits on a bounded set of workers (7e2d608) | 450 goroutines, but unread streams held all workers of their connection while they waited for credit. A stream that was read beside 300 of them got 0 of 441 events |
| Make each wait a record with a callback, in the queue that already orders it | Chosen |

**Design.** The sender is already a state machine, so it polls, and a callback only wakes it.

| Source of a goroutine | Replacement |
|---|---|
| The wait for `watch_send` | `budget.Waiter`, which keeps its position in the pool's fair queue. The blocking `Reserve` uses the same record |
| The wait for the client's window, with a timer for the pool's headroom | `http2.Stream.NotifyCredit`. The sweeper asks the ledger once for each connection, and wakes the streams only if there is headroom |
| The wait for a catch-up grant | `admission.Scheduler.RequestSend` |
| Reads for a resumption or a spill | A second `taskQueue`. These tasks wait for the disk, never for a client |
| `context.AfterFunc` on each call | A reset and a closed connection already stop the input, and `Interrupt` now does |
| `context.AfterFunc` on the member's or the leader's lifetime; five timers of each stream | `wait.ContextCallbacks` and `wait.TimerQueue`. After a pause of the process, all timers are due together |
| The end of a stream | `endingQueue`, with 64 workers |

**Why the workers cannot deadlock.** With its context ended, a stream's finish function waits for one turn of its sender, which never blocks, and for its disk tasks. It waits neither for memory nor for a client.
A hung disk can still block all 64, just when a stalled member must send its watchers away. So the sweeper starts a queued stream of an open connection on its own goroutine, if it can charge the stack.

**Measured** on one member with three cores of a busy machine, in alternating runs. All streams watch one key, and the connections close 2.5 s after a Put of 300 kB. The figures are peaks.

| | 0.5.0 | With callbacks |
|---|---|---|
| 100,000 streams on 2,500 connections, 2 GiB: goroutines | 101,272; 91,739; 94,851 | 3,229; 3,183; 3,516 |
| Stacks, MiB | 517; 416; 599 | 12; 12; 13 |
| Resident memory, MiB | 1,335; 1,263; 1,359 | 1,030; 999; 1,021 |
| 25,200 streams, 512 MiB (one run): stacks; resident, MiB | 101; 358 | 4; 274 |
| 100,000 streams, a small event (one run): CPU seconds of the event; of the close | 1.6; 4.0 | 1.1; 2.1 |

A stream that was read beside 2,000 unread ones of its connection received all 200 events of 300 kB in 2.2 s.

**Wrong guess.** The large event reaches almost nobody within 2.5 s in either version (0 to 4 streams), because all streams advance together in pieces of 8 KiB. That is fair, but finishing begun messages first would lower the median.

**What remains.** A deadline still starts one short goroutine when it expires. The gateway's streams have a goroutine each, which their charge covers. The pools and reclaim rules are unchanged:
`budget.Waiter` is the record on which one queue for all memory can be built.
