# Where the storm's time goes

One run of `plain` at full scale (seed 7001) on release 0.4.0, with each member on its own machine. It was valid: 4.7 million writes, 152 million listed keys and 41 million events were verified.

| Question | Answer |
|---|---|
| Time | **152 s** |
| Limit | **123 s**, so 1.24 times the limit. The lists are 462 GB on the wire. Bare TCP from the five members to the ten controller machines carried 4.5 GB/s at best, of which events, the log and the writers take 0.78 GB/s |
| Lists: half, 90%, last | Controllers: 111, 130, 138 s. Their machines: 131, 137, 138 s |
| Current: half, 90%, last | Controllers: 139, 148, 152 s. Their machines: 151, 152, 152 s. The tail is 4 s, or 3% of the storm |
| A controller's catch-up after its list: half, 90%, longest | 18, 25, 44 s |
| A write: median, p99 | 118, 383 ms; before the storm 14, 67 ms. None failed |
| A watcher's event: median, p99 | 135, 457 ms; before the storm 17, 142 ms |
| Members until 148 s: computing | 12 to 18% of the cores' time in user mode |
| Sending | 22 to 28% in the kernel, including its disk work and about 10 points for the network's tunnels. 612 to 998 MB/s each, 3.97 GB/s together |
| On disk | 1% of the cores' time waited for it. The disks were busy for 15 to 26% of the time, with 47 to 111 MB/s of reads and about 24 MB/s of writes |
| Waiting | 27 to 54% idle, **for the link**: it limited bulk work in 93 to 99% of the seconds, and on average 20 to 36 lists of each member waited to send. The hypervisor withheld 1 to 4% of three members' time, and 25% and 39% of the other two's |
| Controller machines until 148 s | 7 to 11% computing, 31 to 38% receiving in the kernel, none on disk, 32 to 57% waiting for data, 1 to 29% withheld |
| Why the last were last | **Slower machines.** All of the last 30 controllers had started on the two members whose time was withheld. Only those two were ever limited by CPU or disk delay, in 36 to 39% of the seconds, and they sent about 610 MB/s against 794 to 998. No list restarted, and there was no fault |

## What stands in the way

The links were full, so only fewer bytes or faster links shorten this storm. Scheduling could gain at most 29 s. [Compression](compression.md) and [checkpoints](client-checkpoints.md) remove bytes, but need a client that asks for them.
The full links also multiply the writes' median by 8: the members held the one-way delay near 9 ms, against a baseline of 1 ms.

Where members and clients share one machine, the limit is CPU time instead; see [roofline.md](roofline.md). `production` and `fleet` were not measured in this way.

## Method

Five members ran in 2 GiB cgroups on 8-core AMD EPYC virtual machines. One more ran the writers and watchers, and ten with 4 cores ran 30 controllers each.
Their traffic passed through user-space tunnels, which are slower than a real network, and the machines' speeds vary within minutes.

```sh
levee-bench storm plain --seed 7001 --json --endpoints URLS --listen :7000 --client-processes 10
```

- The benchmark was built with one more log line, which printed each controller's two times.
- Each machine sampled `/proc/stat`, `/proc/net/dev`, `/proc/diskstats` and its member's `levee_admission_` metrics once a second.
- The links were measured with 300 TCP connections, arranged like the controllers', for 20 s: 4.02 GB/s before the storm, and 4.53 GB/s after it. The lower figure gives a limit of 142 s.
- The limit is the [formula of the sizing page](../docs/sizing.md) for all members together: 462 GB / (4.53 - 0.675 for the controllers' events - 0.107 for the rest) GB/s.
