# Members that share a disk

**Problem.** In the full `incompressible` storm, five members read 972 MB/s from one disk, and the write p99 was 295 ms with 11 idle cores. The disk's limiter should have prevented that.

A limited member measures its baseline by running at 70% of its rate. Alone, that drains the queue. Beside four others it does not, so it takes their queue for its baseline, and then adds its own 20 ms.
The others do the same, until no member limits anything. The scheduler's simulation had one disk for each member, so it never showed this.

**Probes now start at multiples of 8 s on the wall clock**, which the members of one machine share. A member whose rate is under a quarter of its peak, and whose delay is still high, probes at each whole second.

The simulation with one disk, 60 lists a member, a load for every 8 chunks, an fsync of 1 ms and 48 measured seconds. The p95 delay of the disk in ms, and the slowest member's rate relative to the fastest one's:

| Members, disk | Separate probes | Simultaneous probes |
|---|---|---|
| 1, 125 MB/s | 33 | 33 |
| 3, 125 MB/s | 150, 0.39 | 41, 0.91 |
| 5, 125 MB/s | 251, 0.34 | 33, 0.36 |
| 5, 400 MB/s | 101, 0.96 | 28, 0.81 |
| 5, 1,000 MB/s | 39, 0.99 | 24, 0.71 |

The disk stays 97 to 98% busy. In 100 runs of the link of 1 Gbit/s at 80 ms, the highest p95 delay fell from 4.0 to 3.7 times the target.

**Cost.** The members' shares are less equal, down to 0.2 with an fsync of 30 ms. The CPUs' additive increase, applied to the disk too, gave 0.15 to 0.95 and failed the link's bound, so it was not kept.

**Not measured on a real disk.** A reduced storm under cgroup limits did not reproduce the delay, since those limit reads and writes separately. Its fsyncs stayed below the target, and a target of 8 ms gave no lower p99 (85 and 94 ms, against 109 and 69).
Whether this was the cause in `incompressible` is therefore open.
