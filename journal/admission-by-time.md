# Admission by time

## The problem

Release 0.5.0 admitted calls by memory alone. With members on two cores, timeouts of 1 s, and an open loop at 1.5 and 4 times the capacity:

| Load | Capacity, calls/s | Successful at 1.5 and 4 times | Why |
|---|--:|---|---|
| Txns of 100 Puts, three members | 725 | 0, 0 | 32 MiB of unapplied log were ten seconds of apply |
| Ranges of 2,000 keys, one member | 1,205 | 425, 20 | Each step queued again, so all reads expired half done |

A Get of a cached key took 77 ms beside 1,000 reads of the disk, and a compare of 10 keys 178 ms beside four of a million.

All figures here are from a machine whose other cores had other loads, with a load average of 30 to 100. They are single runs unless stated, so only large differences count.

## One mechanism

`admission.Gate` is a window of started work, and a fair queue that knows deadlines. [The rules](../docs/internals/admission.md) are in the manual.
It replaced the limit for the cost of unapplied Txns, the limit for Txns with ranges during a backlog, the slot for a large Txn, and the two slots for compares.

| Question | Choice | Rejected by reasoning, not built |
|---|---|---|
| Order | FIFO for each client | LIFO under overload needs no estimates, but fails bursts that FIFO serves, and refuses late |
| When margins apply | Only after a call with such a timeout has missed | Constant margins refuse bursts. Without margins, calls start at their last moment and end just after it |
| The predicted wait | The client's backlog over its share, at the rate of this backlog only | The age of the oldest call lags: at 4 times the capacity, half of the refusals come late |

## The window of writes

| Signal | Outcome |
|---|---|
| Latency above its minimum, as in TCP Vegas | Not built. A slow disk or a busy machine raises the latency without a queue, and the window would collapse in a storm |
| The member's own apply delay | 673 and 332 of 748 calls/s. **Wrong guess: that equal members apply at the same speed.** The fastest one opened its window to 40,000 Puts, and the other two fell 1 to 2.6 s behind |
| Also the delays of the others, through the leader | 734 and 564 of 820. A closed loop of 0.5.0 itself fell from 747 to 389–564 in that time, as compactions began |
| Also keeping a write's window until the slower members have applied it | Needed in the simulation. A window cannot slow a member whose own rounds take 2 ms: a majority with 30% of its speed fell 15 s behind |

The exchange first stopped whenever the member's own apply was idle, which is what throttling causes. It now continues while another member is behind.

A target in pure time leaves every division among members stable, so the target falls with the cube root of a member's rate. The constants come from the simulation in `write_window_test.go`, and were not tuned further.

## Reads

| Step | Ranges of 2,000 keys, at 1.5 and 4 times |
|---|---|
| A gate around the steps | 47% and 33% of the capacity. **The queue moved to the transport:** one socket writer competed with 16 runnable reads |
| The ticket lasts until the response is written, for up to 50 ms | 96% and 85%. But one slow client could hold the whole window |
| Instead, each read takes a turn among the socket writers | 46% and 48%. One turn writes less than 16 reads produce |
| Until it is written, for at most seven eighths of the window | Chosen |

Other shapes, with one core, as a fraction of the capacity at 4 times:

| Shape | First | After | Change |
|---|--:|--:|---|
| 200 values of 3 kB | 41% | 161% | A gate for responses in several pieces. The capacity was measured with a cold cache |
| 2,000 values of 3 kB | 10% | 129% | A gate before the slots, whose window shrinks while reads use an eighth of their timeouts |
| First pages of 500 values | 49% | 101% | The same for long lists |
| 20,000 keys without values | 22% | 85% | A read that has done bulk work keeps its gate while it sends |

One gate for all sizes would make small reads wait for large ones. With one for each size, a later gate can refuse a read whose earlier work is then wasted. So an early gate refuses the clients that a later one has waiting or has refused.

**Refusing reads with `too many requests` was tried and removed.** It ends clientv3's 40 attempts a second, but the promise is an error that clientv3 retries. Refusals are delayed instead, once timeouts show such repetitions.

**Cached keys are predicted, not known.** Most values are in the page cache, and Pebble has no lookup that refuses to block. A table of recently read keys selects separate workers. The first read of a key that was only written still waits for a worker.

## What failed in review

The reader refused every write of a connection with a backlog, so 26 of 186 releases of a lock were refused, and clientv3 does not repeat those. It now refuses a Put, and a Txn whose first bytes show one.

## Results

These include the new key index. The members shared two cores.

| Load | Result |
|---|---|
| Txns, timeout 1 s | 607 and 554 of 695 calls/s, and then all |
| Txns, timeout 5 s, steps of 24 s | 653 and 605 of 687. Two runs with other processes on the same cores: 589 and 403 of 699; 279 and 51 of 721 |
| Txns, members of 128 MiB | 266 and 317 of 468, on such shared cores |
| Ranges of 2,000 keys | 839 and 934 of 634, on such shared cores |
| Filtered Ranges of 4,000 keys, which clientv3 repeats | 1,046 and 772 of 1,525, on such shared cores |
| A cached Get beside 3,000 and 300 IOPS; a small compare | 4.9 and 1.2 ms; 1.0 ms |
| Four clients at 30% of the capacity, beside 4,000 Txns in flight | They succeed, in a median of 148 ms and a **p99 of 605 ms**. On shared cores 813 ms, and a tenth was refused |
| A follower with 0.06 cores, timeouts of 2 s | 4.1% of the calls fail, where a third did |

Against a build whose gates admit everything:

| Load | With gates | Without |
|---|---|---|
| `levee-bench writes`, one member, closed loop, writes/s | 74,800 and 69,600 | 78,700 and 56,500 |
| `levee-bench sites --round-trips 70ms`, 1,000 clients, Puts/s | 7,350 | 7,437 |
| `levee-bench storm --scale 0.04 --controllers 40`, three members of 256 MiB | 1.8 s | 2.7 s |

The noise exceeds each of these differences. Nothing was measured on a quiet machine, and no load between sites has filled the window outside the simulation.

## What the next person should do

1. **Calls that cost little more than their refusal still collapse.** With single Puts on 0.4 cores, 128% of the capacity succeeded at 1.5 times and none at 4 times. Ranges of 200 keys on one core reached 49% and 1%.
   The queue is then Go's run queue, with thousands of handlers that have not reached a gate: a probe's Get took 1 s. Call `Gate.Submit` from the connection's reader, with `Call.OnDecision` in place of a goroutine, when small calls move there.
2. **The p99 of other clients misses its target of 300 ms.** The probe's linearizable Get, which passes no gate, had a p99 of 367 ms in the same run, so apply itself pauses on two shared cores.
   Measure `levee-bench overload --case write-fairness` on dedicated cores first. Then consider starting a client's only write without a wait for the window.
3. A lagging member redirects a call in its handler, after decoding it. Move that to the reader too. Its delay is that of an earlier instant, so some calls still time out there.
4. The back-pressure of the store precedes the gate, and is not fair among clients.
