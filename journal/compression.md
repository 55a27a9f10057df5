# The encodings of compressed responses

## Problem

The storm was near the limit for moving 450 GB, so only fewer bytes could shorten it. Compressing for each list costs about as much CPU as it saves, or more (0.85 s/GB in a prototype's
server with MinLZ, and 2.2 with zstd, against 0.66 without). So lists must share compressed bytes, although they are at different revisions. [list-compression.md](list-compression.md) covers the cache.

Unless stated, figures are from an 8-core VM that ran the clients too, with `levee-bench storm NAME --scale 0.1 --controllers 150 --members 3 --warm-up 3s`. That lists 23 GB. Every run on Levee was valid.
Equal runs differ by up to 40% there.

## Forms and codecs

`object-writes --data-set pods --arrival-spread 2s --compression`, two runs each. About 3% of the Pods change between the first and the last arrival. The other three rows are uncommitted patches of a few lines to the real server.

| Form | Lists on the wire, GB | Lists, s | Member, s/GB | Controllers, s/GB |
|---|---|---|---|---|
| **Masked** MinLZ: all versions in one segment, and the message names the bytes to keep | 2.4, 2.4 | 5.5, 4.9 | 0.28, 0.28 | 0.46, 0.43 |
| Split: a segment ends at each changed key | 2.6, 2.5 | 4.9, 4.3 | 0.28, 0.26 | 0.43, 0.40 |
| Per revision: one segment for each set of visible versions, not charged to the budget | 2.4, 2.4 | 4.6, 5.0 | 0.27, 0.33 | 0.39, 0.42 |
| Masked zstd, fastest level | 1.8, 1.8 | 9.6, 9.3 | 0.48, 0.41 | 0.93, 0.90 |

We expected masking to win visibly, and at this rate of change it does not: the times of the three forms are within the noise. They differ when more keys change. On blocks alone, with 15 revisions and 20% of the keys changed, the ratio was 9.3 masked
and 4.0 split, and the per-revision form compressed each byte 6.9 times instead of 1.2. Masking has neither weakness. gzip has no mask, so it uses the split form.

zstd sends a quarter less and doubles the time. It would pay only on a slow link, and would add a third form to the cache. MinLZ's level 2 gains 2% on Pods and 4% on the mix, for 2.5 to 3 times the compression time and 25% more to decode.

The prototype's message was one block, a mask and a suffix. The final format is a sequence of literals, blocks and copies, so that one page can hold many segments, and an edge or incompressible data needs no special case.

## Gain

Three runs each, without and with `--compression`; one for the blank import.

| Storm | Wire, GB | Storm without, s | With, s |
|---|---|---|---|
| `plain --data-set pods` | 23 to 2.4 | 7.9, 8.1, 8.1 | 4.0, 3.1, 2.8 |
| The same with `--stock-controllers --controllers-per-process 30` | 23 to 2.4 | 10.7 | 6.9 |
| `plain --data-set mix` | 22 to 6.2 | 11.3, 7.9, 8.1 | 5.0, 4.8, 5.1 |
| `plain` | 23 to 7.9 | 8.8, 7.5, 8.0 | 5.6, 5.8, 5.4 |
| `incompressible --slow-controller-fraction 0 --arrival-spread 1s` | 8.3 to 8.3 | 3.2, 3.7, 3.5 | 4.0, 3.8, 3.6 |

Incompressible data was slower in every pair, by 3 to 25%: each loaded block is tried once.

etcd 3.7.4, with 8 GiB and `GOGC=400`, sent the same lists in 14.0 s for Pods and 15.7 s for the mix, while 32 and 45% of the writes failed (one run each). That is 4.7 and 3.1 times Levee's median, short of the goals of 8 and 6.
About 40% of the CPU goes to the controllers, which decompress and verify at 0.37 s/GB on Pods.

With one member behind a 1 Gbit/s token bucket, 40 controllers that list 3.1 GB of Pods took 33.4 s without compression and 3.1 s with it (one run, on a shared machine).

## When to use gzip

kube-apiserver and gRPC's C core accept gzip without asking for it, and inflating costs them more time than a fast network saves.

| Signal | Result |
|---|---|
| Messages to other members wait in a queue | Kept, but it cannot see a slow link in front of one client |
| `TCP_INFO`: under 300 MB are acknowledged for each second in which the socket is busy and not limited by the receiver's window | Wrong. It sent gzip on loopback, where kube-apiserver then took 20 s instead of 14. Sockets were busy for half of the time with nothing to send, probably because a busy client's acknowledgements are delayed |
| The same, and the kernel's delivery rate is also under 300 MB/s, in two consecutive samples that have a backlog | Chosen. On loopback all such samples were over 700 MB/s. At 1 Gbit/s, seven of nine were under 130 |

An observation counts for 30 s, because compression removes the backlog that revealed the limit.

kube-apiserver 1.34.3 without its watch cache read 220,000 Pods (1.5 GB) for a selector that matches nothing, on loopback with and without a token bucket. The first of three fast runs overlapped its start, and is left out.

| Link | etcd, s | Levee, s | Levee's bytes, MB |
|---|---|---|---|
| Fast | 18.3, 14.2 | 14.8, 13.7 | 1,560 |
| 1 Gbit/s | 24.7, 25.1, 24.9 | 22.7, 20.7, 18.6 | 571, 348, 347 |

The goal of half of etcd's time cannot be met: kube-apiserver needs 14 s with no network limit at all. These Pods came from eleven interleaved sets, and compressed only 4.5 times.

Python's grpcio 1.83.1, on gRPC's C core, read 278 MB of Pods over 200 Mbit/s as a stream of 33 MB and as pages of 42 MB. Their SHA-256 equalled that of the uncompressed list. Its gzip requests were accepted.

## Watches

A block of history holds the events of all watchers, so a shared segment would give a client keys that it did not request. Each batch is therefore compressed for its own stream, under the same signal as gzip.
On one machine, events are thus uncompressed, and in `object-writes` they are 40% of the controllers' bytes.

MinLZ's fastest level surprised us in a test: values that repeat a 6-byte pattern, each a different one, compressed only 2.4 times.
