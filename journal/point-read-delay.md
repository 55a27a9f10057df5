# Point reads limit bulk work on the disk

**This is not in the tree.** [patches/point-read-delay.patch](patches/point-read-delay.patch) has the code, its simulations and the change to the docs.
The gates for reads arrived after the measurements below. The patch counts the wait there too, which only the simulation has confirmed.

## The problem

In [`kubernetes-cloud-disk`](hard-storms.md), reads of one key took 3 s at the p99 while lists and catch-ups kept reading. The disk's delay was that of a log append and of an apply.
A throttled disk limits reads and writes separately, so the append does not wait. kube-apiserver reads a key before it writes it, so on that member the apply finds the key in memory.

## Options

| Signal | Result |
|---|---|
| A direct read of 4 KiB in each interval | Not built. By calculation, 18 threads that share 3,000 operations/s wait 6 ms each, which is below the target, while the point reads' own queue grows without a limit |
| The latency of all point reads | Not built. It rises with a queue for the CPUs, and cached reads dilute it |
| **A sample of the point reads that reach the disk, with their wait for the gate and for a worker** | Chosen. At most one in 2 ms reads its thread's counters. The larger of this delay and the log's counts |

## Measurements

One member on five cores of a busy machine, in alternating runs. These runs preceded the gates for reads, the catch-up segments and the new index.

```sh
levee-bench storm kubernetes-cloud-disk --seed 5 --roofline=false --members 1 --scale 0.35 --memory-limit 512MiB --write-rate 1500 \
  --heartbeat-fraction 0.4 --watchers 2 --controllers 4 --arrival-spread 10s --warm-up 20s --timeout 80s
```

| | Without | With |
|---|---|---|
| Read p99, ms | 3,260, 1,020, 3,031 | 250, **2,007**, 177 |
| Write p99, ms | 3,178, 987, 2,998 | 247, **1,835**, 200 |
| Storm, s | 46.9, 60.7, over 80 | 42.9, 65.9, 67.3 |
| Storm without the disk limit, s | 32.9, 18.9, 23.0, 36.1, 50.3 | 20.6, 17.7, **49.6**, 28.0, 55.8 |

The second run with the signal had one stall of 10 s, in which its lists stopped too. It wrote twice as much as the first and third; the cause was not found.
The last row follows the machine's other load, which was highest in the run of 49.6 s, so it shows neither a gain nor a loss.

**The cost.** In the simulation, 1,000 clients that fill the disk with point reads leave the lists 15% of it, against 90% before. Their own p95 falls from 3.4 s to 0.4 s.

## What failed: the signal still contains CPU time

A follower at its CPU quota is "limited for the disk" 79 to 95% of the time, with half a thread on disk. I guessed that the duration of apply causes this, and removed it.
`slow-member --scale 0.1 --slow-follower-cores 0.3` then took 15.3, 11.9 and 16.4 s, against 13.2, 13.7 and 13.6 s. The slow member was still limited for the disk for 40 to 92% of the time,
probably because an append also lasts through the quota's pauses. That member uses its whole quota anyway. The change was dropped.

## What to do next

1. Apply the patch, and repeat the three pairs, and `kubernetes-cloud-disk` at full scale. Land it if the reads still gain.
2. Count only the time in which the log's thread and apply's lookups are blocked on the disk. Measure it where cores are idle while the disk limit is active, as in the runs toward `fleet`.
3. The CPU limit was not changed. In `production`, 4.5 of 32 cores are idle while it is active, but the write p99 is already 103 ms.
