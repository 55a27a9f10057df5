# Which watch streams are evicted

## Problem

An eviction is a gRPC status, so it ends every watch of a stream. clientv3 puts all its watches on one stream, and
[cannot report an error to only one of them](bugs/eviction-ends-naming-watch.md). After a pause of 40 s, a client with one busy watch saw a held barrier open.

The lag rule evicted a stream that stayed behind while its window was exhausted in 75% of the samples. In one test run, a member that was short of CPU evicted all
400 streams of clients that read without pause. An exhausted window does not show which end is slow. That run was not reproduced; the cause is inferred from the rule.

## Options

| Option | Result |
|---|---|
| More exceptions to the lag rule | Not built. It already had three: unread input, lists on the connection, and a member that catches up |
| `Unavailable` for every eviction | Not built. clientv3 resumes an idle watch at its old revision, which may be compacted, and the barrier opens after all |
| No eviction | Not built. A stuck client would learn its last delivered revision only after a compaction |
| Evict if every watch has a backlog | Not built. One update to a resolver during the pause would end its watch |
| **Evict only a stalled stream with a single watch** | Chosen. The unread bytes are then that watch's own |

A watcher holds a cursor and no events, and the unread responses of an evicted stream stayed charged anyway, so an eviction freed little memory.
Every other slow watch ends when its next event is compacted, with its last delivered revision. The lag rule, its clocks in the transport and the member's lag
estimate are deleted. `--watch-lag-timeout` keeps one effect: it limits how long a slowly read revision renews its pin.

400 TLS streams with two watches each stalled for over 60 s at 9,900 writes/s, on a member of 2 GiB. `watch_send` stayed at 25 MB and the sockets at 106 MB,
resident memory was 886 MB at the end, and all 400 continued.

**Cost.** A stalled stream with several watches keeps 640 bytes for each, plus its keys, until its connection is closed after 10 minutes.

## A watch that is added to an evicted stream

The status was queued at the stall timeout, so any watch that the client opened in the rest of its pause, or as it woke, ended with it.

| Option | Result |
|---|---|
| `Unavailable`, or no eviction, for clientv3 | Not built. Its caller would never get an error with the last delivered revision. Raw streams on a clientv3 connection have the same headers |
| `Unavailable`, then refuse the slow watch when it resumes | Not built. A raw client that resumes at N + 1, as the status tells it to, sends the same request |
| **Withhold the status until 1 s after the client has read the last response; a create request withdraws the eviction** | Chosen |

**Cost.** The stream and its watch stay charged during the pause, and the status arrives 1 s later. `TestWatchOpenedDuringAnEvictionKeepsBothWatches` covers it.

What remains is the time in which a final status is in transit. clientv3 adds a new watch to that stream and gives it the error, and the server never sees the request.
In the same experiment on each server, 20 clients opened a watch while `no leader` was in transit, after the leader had returned. With etcd 3.7.4, 20 of 20 ended with that error, and with Levee 20 of 20.

## grpc-proxy

The member used to recognize the proxy's connection by its watch of `__lostleader`, and ended that stream twice a second so that it reached every endpoint.
A new connection was unrecognized meanwhile. The proxy sets `prev_kv` and `progress_notify` on every watch, and never `fragment` or a filter, so the member now
decides for each request. Other grpc-go clients with those options are delayed or resumed instead of failed, which is also correct. They retry a lasting read error,
which the member logs, without end.

### A compacted watch silences its range

The proxy merges the watches of a range into a compacted one at their next event. Those merged before the cancellation receive it, and those merged after it are silent.
etcd sends the cancellation within 100 ms, and Levee sent it at once. Each trial has one established watch, a Put every 2 ms, and a second watch from a compacted revision.
The three servers ran at the same time on four cores.

| Server | Silent | Ended as compacted | Complete | Silent if the second client never cancels |
|---|---|---|---|---|
| etcd 3.7.4 | 0 of 300 | 292 | 8 | 10 of 10 |
| Levee, cancellation at once | 10 of 300 | 9 | 281 | 10 of 10 |
| Levee, cancellation after 100 ms | 0 of 300 | 300 | 0 | 10 of 10 |

The delay was [rejected earlier](bugs/compacted-watch-silences-proxy-range.md), because the established watch then gets a false compaction error, as with etcd.
That costs its client a list, whereas silence leaves it with stale data for good.

Further runs on the same loaded cores each ended at the first silent watch, or after 500 trials. etcd had one in 16 of 17 runs (3570 trials),
and Levee with the delay in 0 of 10 (5000 trials).
