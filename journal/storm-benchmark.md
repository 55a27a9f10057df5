# The storm benchmark

The storm moves 460 GB through clients that share 32 cores with the servers, and its time counts only if every answer is
right. So the benchmark has to verify everything, cost almost nothing per byte, and not disturb the latencies that it
measures. All figures are from a 32-vCPU AMD EPYC virtual machine that was also compiling and testing other code, with a load
average of up to 45. CPU time per GB repeats within about 20% there; elapsed times vary twofold.

## Verifying 150 million key-values

| Option | Cost | Why not, or why |
|---|---|---|
| Keep a model in the reader and look up each key | A cache miss per key, and the model must know writes whose acknowledgement is still on its way | Rejected without building it |
| Regenerate each value from its write ID and compare | A second pass over a 16 MiB corpus that is not in the cache | Rejected without building it |
| Check only each value's own checksum | One pass | Misses lost keys, old versions and mixed revisions |
| **Checksum on arrival, and a sum of digests that is compared afterwards** | One pass, and about 10 multiplications per key | Chosen |

A value carries a checksum of its contents, so a damaged value is reported with its key. The digest covers that checksum and
the write ID, so an intact value under the wrong key or revision changes the sum. The price is that a wrong sum does not name
the key. Decoding and verifying ran at 9.1 GB/s on one core (in a benchmark of that decoder, during a full-scale run) with CRC-32, which was 11% of the
controllers' profile and 4% of the machine in a full storm. On log-normal 3 kB values in the cache, CRC-32 ran at 18 GB/s, CRC-32C at 14,
XXH64 at 13 to 15 and XXH3 at 44, so the checksum is now XXH3. The figures below were measured with CRC-32.

The first verifier accepted two requests that were acknowledged with the same revision, if they wrote different keys. Writing
the table of planted wrong answers showed it.

## Writes with unknown outcomes

A failed write may or may not be in a list. Accepting either would need 2^n digests.

- A permanent watch of all keys would tell, but it adds 15,000 events/s to the load that is being measured.
- The prefix watchers could tell, but they are under test, and a flag can remove them.
- **Chosen:** every revision belongs to exactly one request. The writer watches only the revisions that no acknowledgement
  accounts for, before each compaction and at the end. A run without failures sends no such request.

This failed for etcd at full scale: 79,000 writes timed out, and etcd's watch had reached revision 211,281 of about 800,000
when the writer was stopped, about a minute into that step. The step had no time limit, and Ctrl-C would have discarded the
report. Now the step has a limit, and an interrupted run prints its figures. etcd's full-scale answers are therefore checked only on arrival. At a fiftieth of the scale they are fully verified,
also with a killed leader, a paused follower and a partition.

## The controllers' cost

300 controllers read 92 GB from a stub server that sends shared pre-encoded 240 KiB chunks. The configurations ran
alternately, three times each.

| Stream window, read buffer, frame pool | Controller CPU s/GB | Elapsed s | Server CPU s/GB |
|---|---|---|---|
| 1 MiB, 256 KiB, gRPC's pool (chosen) | 0.96, 0.94, 0.93 | 13.7, 11.2, 9.0 | 0.75, 0.73, 0.72 |
| 1 MiB, 256 KiB, a pool that does not clear frames | 1.02, 0.96, 0.89 | 10.1, 7.9, 10.4 | 0.77, 0.68, 0.70 |
| 256 KiB, 128 KiB, that pool (two runs) | 1.11, 1.06 | 13.1, 9.8 | 0.69, 0.67 |
| 64 KiB, 64 KiB, that pool | 1.00, 0.90, 0.91 | 6.3, 5.5, 7.7 | 0.67, 0.59, 0.63 |

- Clearing frames was 8% of the profile, and removing it gained nothing measurable. The probable cause is that the clearing
  takes the cache misses that the copy otherwise takes. The pool is in commit 96919d1.
- What remains is the kernel's copy (33%), gRPC's copy into frames and the copy of key-values that span two frames (10% together),
  and the CRC.
- The 64 KiB window is the fastest, but it also keeps the server's socket buffers almost empty, which real clients, whose
  windows grow to 16 MiB, do not. It would flatter the memory figure, so it is a flag (`--controller-window`) and not the default.

The larger gain is the decoder. gRPC's codec joins a message's frames into one buffer, and then allocates and copies each key
and value. The controllers instead give clientv3 a codec that verifies the key-values in the frames. With 20 controllers, in
alternating runs, it cost 0.71, 0.73 and 0.67 s/GB against 1.68, 1.68 and 1.84, which is 470 CPU s of a full storm. That helps
a fast server more than etcd, whose own CPU is its limit, so `--standard-decoder` stays, and a test uses it.

The writers, the watchers and the controllers are separate processes. The writers cost 2.1 cores at 15,000 writes/s
against the stub, 140 µs per write, spread evenly over gRPC and the runtime. That is the price of one unary call with a deadline
per write, and it was left alone.

## When the storm ends

The first idea was to end it when each controller receives an event whose value is under 1 s old. That fails for a narrow range
with no events, and it charges slow writes to the watch. The benchmark instead compares revisions: each watch must have reached
what was acknowledged 1 s earlier, and an idle one requests progress. All controllers must meet that at the same moment, so a
server cannot finish by serving them in turn.

## Compaction in a short run

Kubernetes keeps 5 to 10 minutes of history. With that retention a two-minute run never compacts, and with a retention short
enough to matter, etcd's three-minute lists would be compacted forever. So the compactor works through the warm-up's
history gradually and keeps everything later for the full retention. Compactions do run during the storm, but they remove
less than in the steady state; `--warm-up 5m` gives that.

## Pending writes

An open-loop writer needs a bound when the server stops. It was first 2 s of traffic. In a partition, the two fifths of the writes
that went to the minority waited 7 s each and filled that bound, so writes to the healthy majority were dropped, and the report blamed
the server. The bound is now 5 s, which a minority's writes cannot fill before their 10 s timeout.

That bound then exposed a worse fault. In the first full storm against Levee, the writer's 4 threads competed with about 150 runnable ones and
fell behind. Each late write started a sender, tens of thousands of senders then waited on one channel, and the garbage collector's
shrinking of their stacks took 3% of the machine. The writer never recovered, and the run was invalid although the members had
almost no pending proposals. No run against etcd or the stub had shown it. Now each sender has its own channel, at most 1,000 stay idle, a write
past its deadline is not sent, and the process has 12 threads at full scale. These changes were made together and not measured separately.

## A slow disk that was not slow

The slow-disk scenario first took a tenth of the follower's mean write bandwidth in the warm-up. At a tenth of full scale the run
was valid, but the follower was 91 revisions behind after 20 s at 1,500 writes/s. The mean probably included the copying of the
loaded values. The limit now comes from the warm-up's lowest second, and a follower that keeps up makes the run invalid.

## The first ten-minute pause

On an 8-core machine, with 3 members, 1 million objects and 15,000 writes/s, a follower was paused for 9,001,615 writes. No write failed and no
snapshot was sent. The peers' memory peaked at 909 MiB in the first half and 941 MiB in the second. The follower had not caught up when the
run's 150 s timeout ended, and write p99 was 283 ms meanwhile, with about 7.3 of the 8 cores busy. That timeout was below the 3-minute
target, so the run does not decide it. The report also showed a watch lag of zero, because a failed catch-up skipped the collection of the records.

## etcd 3.7.4 at full scale

One run at commit 338c6dd, with the 2 s bound:

```sh
levee-bench storm --memory-limit 20GiB --timeout 270s --drain-timeout 40s -- env GOGC=400 etcd --quota-backend-bytes=17179869184
```

The load took 172 s, and **the lists 197.0 s**, at 10.2 server CPU s/GB. The storm had not ended after 270 s. No member was OOM-killed, and the leader did not change.

| | Warm-up | Storm |
|---|---|---|
| Acknowledged writes/s, of 15,000 | 6,682 | 2,075 |
| Failed writes, mostly `too many requests` | 54% | 86% |
| Longest write gap | 0.2 s | 32.6 s |
| Watch lag p99 | 6.7 s | 43.5 s |
| Server cores | 16.7 | 21.9 |
| Peak non-reclaimable memory per member | 8.6 to 9.0 GiB | 7.5 to 9.5 GiB |

The design experiment had measured 159 s for the lists. The machine was shared this time, and the overloaded writers took 2 to 3 cores.
