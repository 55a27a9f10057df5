# The storm's roofline, and the way to it

**Problem.** The storm's clients share the machine with the members, so a storm time means little without knowing what those clients and the
kernel allow. Arithmetic from the transport experiment said 33 s on 32 cores.

## The yardstick

| Option | Verdict |
|---|---|
| Replay a fixed buffer to every list, with no writes | The least code, but nothing could be verified, and it omits the writers and the events, which cost the clients more than the lists do |
| Levee with its storage replaced by memory | It would share Levee's mistakes |
| **A separate, correct in-memory server on grpc-go** | Chosen. The same clients and verifier run unchanged |

It is one process with a copy-on-write B-tree of encoded key-values and a log of encoded events. It took **36.2 and 35.2 s** in two runs.

Wrong guess: it would bound Levee's CPU per byte. It costs 0.83 to 0.94 s/GB, no less than Levee. The probable cause is that its records are scattered over
6 GB of heap, while Levee's lists share a small cache. So it is a practical yardstick and not a strict bound. It also has no pacing: its write p99 was 1,049 and 426 ms.

## The model

A storm of 74 s used 1,890 CPU s. Only 580 of them were the lists. The rest accrues every second: 11.5 cores for the writes and their clients, and
6.3 for the controllers' events, since a controller must receive every event from its list's revision on. So

```
storm time = list CPU seconds / (usable cores - cores that run every second)
```

With 26 usable cores the denominator was 8, and each core saved or made usable was worth 10% of the storm. The list path, where I had expected the work, was
already near the limit.

## Each step

Five members at full scale on one 32-core virtual machine. Several changes landed between some rows; their own gains are in the named entries.

| State | Storm, s | Write p99, ms | Entry |
|---|---|---|---|
| Baseline, 49d646c | 46.0, invalid: 72% of the writes failed | 20,400 | [baseline.md](baseline.md) |
| Lists paced by CPU wait, 9c58685 | 73.4, 76.0 | 138 in the first | [pacing.md](pacing.md) |
| Watch catch-up with one loader, larger batches; paced log entries | 53.3 | 103 | [watch-scale.md](watch-scale.md), [write-path.md](write-path.md) |
| Pacing by the wait per time slice; a larger Writer cache | 42.6 | 81 | [pacing.md](pacing.md), [growth.md](growth.md) |
| Block loads deferred whenever the CPUs are loaded, 25f274e | 53.2, 57.9, 57.8 | 105 to 129 | [list-convergence.md](list-convergence.md) |
| That reverted, 75fe4e6 | 47.9, 44.6, 46.0 | 88 to 98 | |

The difference between 42.6 s and the last row is not explained. That figure is a single run, and the benchmark's unchanged writer process used 2.3 cores in its
warm-up against 2.8 to 2.9 later, so the machine may have drifted. I first blamed the 53 to 58 s on such drift too, until the roofline server, run directly
afterwards, took 35.2 s. The deferral had been my request, for stock clients, and landed without a plain storm.

## Stock clients

With `--standard-decoder --controller-window 0`, 300 controllers in one Go process decode only 3.3 GB/s, even from the roofline server, with a quarter of the
machine idle. That process spends its time copying, clearing, collecting garbage and switching threads. Levee took 183 s, and **the run was invalid**:
the long-lived watchers lagged by 8 s, because live watchers with `prev_kv` queued behind the controllers' catch-up. The default clients had never shown it, since their
lists end together. After the fix in [watch-scale.md](watch-scale.md) it was valid in 202 s, with a lag p99 of 195 ms (25f274e), and in 188 s with 126 ms without the deferral (75fe4e6), at 2.3 CPU s/GB instead of 1.1.

## What remains

The members use 17 cores in the storm, and about 8 of them before it. grpc-go and the scheduler are half of the write path ([write-path.md](write-path.md)). An own HTTP/2 server
would save an estimated 0.5 core per member, and was not built, because Levee is to stand on maintained libraries.

## On Levee's transport

Once members had their own HTTP/2 server, a roofline server on grpc-go was no bound: Levee had run `plain` in 57 s. It now uses packages `http2` and `grpccall`,
without the ledger and the policies of `rpc`. One run each at full scale, on one 32-core machine, in this order, with `--seed 31 --warm-up 10s`.

| Storm | Transport | Storm, lists, median, s | Server cores before the storm | Server s/GB, with writes | Failed writes | Idle, steal |
|---|---|---|--:|--:|--:|---|
| `plain` | grpc-go | 61.2, 54.4, 57.6 | 4.9 | 1.74 | 41% | 4.9, 2.0 |
| | Levee's | 43.8, 38.8, 42.2 | 2.7 | 1.26 | 16% | 3.5, 0.7 |
| `production` | grpc-go | 110.4, 109.9, 27.4 | 6.4 | 4.00 | 9% | 8.7, 0.0 |
| | Levee's | 95.9, 95.7, 32.3 | 4.3 | 3.31 | 23% | 8.2, 2.0 |
| `large-objects` | Levee's | 40.9, 31.1, 38.3 | 4.3 | 0.94 | 54% | 3.4, 0.0 |

The slowest client of `production` alone needs 84.1 s.

**The bound is optimistic.** Nothing paces the lists, so writes reach their timeout of 10 s, and the controllers receive fewer events than from a valid server:
1.9 GB/s instead of about 3.4 in `large-objects`. That run therefore does not show that this storm can end. Limiting the lists that send at once would be the next step.
