# Packaging and the status command

## Release archives: with or without cgo

With cgo, Pebble's cache is outside the Go heap, and the binary needs glibc and a cross compiler for each other platform. Without it the
binary is static, but the cache counts toward the Go memory limit. The question was whether that build keeps the budget, and what it costs.

Both ran on 6 cores of a 32-core machine whose load average was about 50, so the times are noisy. Memory is the peak of non-reclaimable memory.

`levee-bench overload --scale 0.05 --members 3 --memory-limit 256MiB --duration 10s`, one run each:

| Case | Without cgo | With cgo |
|---|---|---|
| `unary-ranges` | 67.3% | 59.7% |
| `large-writes` | 70.4% | 61.7%; throughput was 63% of the peak, below the required 80% |
| `no-compaction` | 71.9% | 68.2% |
| `large-revision` | 71.4% | 67.5% |
| `all-loads` | 74.1% | 70.9% |

`levee-bench storm --members 1 --memory-limit 512MiB --objects 1500000 --object-size 500B --write-rate 5000 --watchers 800 --controllers 60
--warm-up 8s`, with seeds 1 to 3, alternately:

| | Without cgo | With cgo |
|---|---|---|
| Memory | 73%, 72%, 72% | 69%, 69%, 68% |
| Storm time (s) | 9.7, 13.6, 9.6 | 17.2, 10.0, 8.3 |
| Server CPU with the writes and watches (s/GB) | 1.98, 2.71, 1.92 | 3.20, 1.97, 1.60 |
| Valid | All | Only the second. The others exceeded the watch lag, and the first also refused writes. Both had the slowest writes in their warm-up, which suggests competing load; this was not profiled |

Both builds stay far below 85%. The one without cgo uses 3 to 9 more points of the budget, and any difference in speed is below this noise.
The archives therefore use no cgo. The image does, because it brings its own glibc and the published figures are from that build.

## `levee status`: HTTP instead of gRPC

etcd's `Status` and `MemberList` have no fields for pools, lists or retained log. A member also accepts no gRPC connection while it catches up,
or while its connection pool is full, which is when an operator needs the command. HTTP has a reserve for both cases. A JSON endpoint would have
repeated what `/metrics` has, so the only addition to the member is `levee_member_info`, from which one endpoint leads to the others.

The first version was wrong in two ways, both found by following the operations manual. Members that wait for their bootstrap all report
the ID 0, and were merged into one row. And without a leader, followers assume that the others need the whole log, which showed as a lag.

## kubeadm's startup probe

The manifest that kubeadm 1.34 generates probes `/readyz` at startup, and gives up after 250 s. A member that replays a long pause or receives a
large snapshot can need longer, and a restart discards the transfer. The example's patch probes `/livez` instead.
