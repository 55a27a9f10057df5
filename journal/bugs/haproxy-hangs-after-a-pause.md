# HAProxy 2.6 hangs after a member's pause

**Symptom.** Behind HAProxy 2.6.12 with HTTP/2 on both sides, a pause of 3 s expired all leases of a busy clientv3 connection in 11 of 12 runs. With etcd it did in none.

**Causes.** `show fd` on HAProxy's statistics socket showed two different states in two hangs. The explanations come from those, and from `mux_h2.c` of release 2.6.0.

1. *Both connections blocked on the renewal stream* (`H2_CF_DEM_SFULL`). HAProxy stops reading a connection while one of its streams has a full buffer. During the pause clientv3 repeats its renewals
   twice a second, which exceeds a stream window of 64 KiB. Their larger responses then exceed the client's window. Each side's WINDOW_UPDATE frame now waits behind data that needs the other's.
2. *100 streams in the send list of an idle connection*, with empty buffers and no blocking flag. A stream that closes after its wakeup does not pass that on. HAProxy's later commit 68d02e5fa appears to fix this.

**Fixes.**

1. A proxied renewal stream of grpc-go, and its connection, get windows of 4 MiB. A proxy is recognized by `SETTINGS_ENABLE_PUSH`, which grpc-go does not send. Input is charged on arrival, so a backlog
   above the pool of renewals is refused, and clientv3 opens a new stream. A direct client keeps 64 KiB, because flow control serves it better than a refusal.
2. The server sends one PING when a connection falls silent after input that needed a window update. HAProxy wakes its waiting streams when it writes the answer.

Runs of `go run ./internal/bench/renewals -scenario haproxy-7kB` that lost leases. Up to 12 shared four cores:

| Server | Hangs |
|---|---|
| Own HTTP/2 server | 6 of 10 |
| With [pacing](../input-pacing.md) | 4 of 18 |
| And the stream window of 4 MiB | ABLATION |
| And the PING | 0 of 12 |
| And the connection window of 4 MiB (the product) | FINAL |
| etcd 3.7.4 | 0 of 12 |

Scenario `haproxy` hung in 0 of 12 runs. `haproxy-idle`, which has no Puts, hung in 0 of 3 with and without the larger connection window. That window stays because the first deadlock is possible with either kind of credit.

**Wrong guess.** [The earlier series](../request-windows.md) suggested that a large connection window causes the hang, and that a small initial one would cure it. A small window probably helps only by accident.
If a stream times out before HAProxy has sent its headers, HAProxy sends RST_STREAM on stream 0, and the server closes the connection for that violation. Of six logged runs, five had such a reset, and five recovered.

**Tests.** `TestOnlyProxiedRenewalsOfGRPCGoGetLargeWindows` and `TestServerPingsAfterLargeInputStops` check the server's part. The hang itself needs HAProxy.
