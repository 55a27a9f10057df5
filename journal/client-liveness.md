# Leaving a silent member

## Problem

A watch, a lease and a share of all calls stayed on a paused member until gRPC's keepalive failed, after 20 s. Lists had their own detection: each probed two members every 2 s, even in a queue.
With 3,000 controllers of four ranges, a member received 49,470 `RangeStream` calls for 2,400 lists.

## Options

These were decided by reasoning. Any detection within 1 s needs more than one message a second on a silent connection.

| Option | Result |
|---|---|
| HTTP/2 pings | Cheapest, but grpc-go raises their interval to 10 s |
| A stream of heartbeats from the member | One call for each connection. But it holds a stream's memory, also flows on busy connections, and etcd would need a second mechanism |
| A linearizable read | Also finds a stalled member, but is slow in a storm, and would move healthy lists |
| A health check after 450 ms of silence | Chosen. A busy connection sends none, and a silent one 2.2 a second, however many calls it has |

A timeout alone would move every call when the client or the whole machine is slow, so another member must answer four times as fast.
gRPC reports whole messages and not bytes, so a large message on a slow link looks like silence. A call that has moved therefore waits twice as long.

The comparison of list counts remains, once for each connection. Its interval grows with the member's lists, up to 16 s. It also finds a member that answers only health checks.

clientv3's own calls use gRPC's round robin, which says nothing about the member before the call ends. Changing the endpoints would race with `AutoSyncInterval`, so a wrapper of the picker
names the member and skips silent ones. Sent writes are not canceled: the member may only be slow, and their outcome would become unknown.

## Result

A follower of three members got SIGSTOP. Three runs, in ms:

| Server | `Mirror` has the next write | 30 consecutive `Get` calls |
|---|---|---|
| Levee | 805, 806, 804 | 823, 827, 823 |
| etcd | 873, 899, 901 | 829, 842, 852 |

## Requests in a storm

A watch that had not advanced sent a progress request and a probe in every interval. It now sends one of them, and repeats an unanswered one only after eight intervals.
Each watch still asks for itself: one request for a connection would need one stream for all its watches, on which a slow view would block the others.

`storm namespaces --scale 0.02 --controllers 200` has 800 lists. Three members on 3 shared cores, three alternating runs, with only package `client` exchanged:

| Client | `RangeStream` calls | Health checks | Watch requests | Storm, s |
|---|---|---|---|---|
| Probes for each list | 3,387, 4,225, 3,708 | 0 | 9,631, 11,895, 11,153 | 9.4, 13.4, 11.9 |
| One monitor for each connection | 1,228, 1,151, 1,203 | 945, 748, 651 | 6,929, 8,092, 6,954 | 10.8, 10.2, 9.6 |

The monitor accounts for the first two columns, and the new progress requests for the third. The times are within the noise.

## A crash of the race detector

The tests on the clock of `testing/synctest` crashed once, in ThreadSanitizer's `SlotLock`. Several minutes of repeats did not reproduce it, and neither did a small program with concurrent timers of zero duration.
The cause is in Go 1.26: a receive from a timer that has expired while nobody waited runs it on the receiver's thread (`maybeRunChan`), in one race context that all timers of the bubble share.
A program in which 16 goroutines of a bubble create timers of 1 ms, sleep for 2 ms and then receive from them aborts inside ThreadSanitizer in 3 of 3 runs with four threads, and in 0 of 3 with one.
Its message is a failed check in `tsan_rtl.cpp`; the original crash was not reproduced in the package itself. Each bubble of the package now has one thread from before its start until its last goroutine has ended.

## Health checks prevented evictions

A member does not evict a watch that another stream of its connection may have blocked. A client that stops reading falls silent and sends a health check, whose answer waits for the same connection window.
That counted as such a stream, so the watch stayed. The eviction test had been given a larger connection window, which hid this. A stream that has sent no data cannot have filled the window, so it no longer counts, and the test has its original window again.
