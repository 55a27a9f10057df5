# The fleet storm and its driver

## Problem

The storm set stopped at 2 million objects and 15,000 writes/s. The next target is 10 million objects, 50,000 writes/s, 100,000 watchers and a million leases,
with members and clients on 8-core machines. The driver kept the writer and all watchers on one machine, held every Kubernetes object uncompressed, and renewed one lease for each watcher at most.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A million Pods of 15 kB in the writer | Uncompressed: 15 GB. Each value compressed: 6 GB, from the ratio of 2.6. Blocks of eight: 1.8 GB, from 362 MB for 200,000 | Blocks of eight. An update decompresses 120 kB, 500 times a second |
| How Pods reach 15 kB | Padding, or more containers | Three more containers. In key order they compress 10.5 times, against 9.8 for the 7 kB Pods. These ratios were measured at a mean of 15.8 kB, before the added containers' median number of variables went from 6 to 5 |
| Range sizes from 50 MB to 1.5 GB that sum to 1 TB | Uniform gives 2.3 TB, and log-uniform 1.3 TB | A power of evenly spaced quantiles, so that the total does not depend on the seed |
| Leases | Without keys, or with a key each | A key each. A wrong expiry then deletes a key, which the history check finds, and the lease ID is part of each digest |
| Idle watches after the loss of a member | The default interval of progress notifications is 10 minutes, twice the history, so such a watch would resume at a compacted revision | `progress_notify`, and kubeadm's 5 s |

## One writer process was not enough

The guess was 70 µs for a write through clientv3, or 3.5 cores. The one process took 7.5 to 8.1 cores at 50,000 offered writes/s, and sent the median write of the warm-up 2.5 s late.
The members were overloaded in that run, but closed-loop Puts also cost the client 135 to 158 µs.

A hand-written HTTP/2 client that batches requests would be cheaper, and was not built: it would also make the members' work easier. Instead, further processes send the heartbeats, divided by key.
Heartbeats have no comparison and need no Pods, so those processes share no state with the writer. The coordinator passes their acknowledged revisions to the writer, which would otherwise
watch 90% of all revisions to learn the outcome of failed writes. Their acknowledgement times are replaced by the time of the coordinator's poll, so another machine's clock cannot make a list look stale.
The writer's own 5,000 acknowledgements a second keep that check tight.

## Results on one machine

32 cores and one disk, one run each, at commit d874c8e, when a member admitted 167,772 leases.

| Run | Result |
|---|---|
| `fleet --scale 0.1` | Valid, 5.5 s against the roofline server's 2.5 s. 2.5 server CPU s/GB |
| `fleet-leader-kill --scale 0.25 --leases 160000` | Valid, 24.7 s. Writes stopped for 0.34 s, and nobody was compacted. 2.4 s/GB, 1,500 MiB |
| Full rates and watchers, with 10 million objects of 400 bytes, one learner and 50 controllers | Invalid: 21,000 to 28,000 writes/s acknowledged, the rest refused. A member used 2.7 cores, and all together read 370 MB/s from disk |

The first guess for those reads was index lookups of the writes. It was wrong: one store alone takes over 70,000 writes/s at that size, with 24 MB/s of reads.
At a later commit that was not kept, with previous values served from memory, a million leases and 20 controllers, the members acknowledged 34,700 writes/s before the storm and 28,100 in it. They read only 91 MB/s before it.
The four writing processes offered the full rate, with a median delay of 0.5 ms and a p99 of 328 ms before the storm, and 0.2 and 7 ms in it. All 10,000 renewals/s were answered.
The clients used 12 cores and the members 16, so only separate machines can show the members' limit.

The roofline server cannot run the full scale. It would need about 100 GB, and more than 25,000 file descriptors in one process. The bound there is that of the links.
