# HAProxy 2.6 hangs after a member's pause

**Symptom.** Behind HAProxy 2.6.12 with HTTP/2 on both sides, a pause of 3 s expired all leases of a busy clientv3 connection in 11 of 12 runs. With etcd it did in none.

**Cause.** In two hangs, `show fd` on HAProxy's statistics socket showed both of its connections blocked on the renewal stream (`H2_CF_DEM_SFULL` in `mux_h2.c`).
HAProxy stops reading a connection while one of its streams has a full buffer. During the pause clientv3 repeats its renewals twice a second, which exceeds a stream window of 64 KiB.
Their larger responses then exceed the client's window. Each side's WINDOW_UPDATE frame now waits behind data that needs the other's.

**Fix.** A proxied renewal stream of grpc-go, and its connection, get 1 GiB of credit, so that a backlog never waits for it. A proxy is recognized by `SETTINGS_ENABLE_PUSH`, which grpc-go does not send.

**Cost.** Input is charged on arrival, so a proxied backlog that finds no memory is refused, and clientv3 opens a new stream. A direct client keeps 64 KiB, because flow control serves it better than a refusal.

Runs of `go run ./internal/bench/renewals -scenario haproxy-7kB` that lost leases. Up to 12 shared four cores:

| Server | Hangs |
|---|---|
| grpc-go's server, [earlier series](../lease-renewal-delays.md) | 11 of 12 |
| Own HTTP/2 server with [pacing](../input-pacing.md) | 1 of 12 |
| With the windows of 4 MiB | 0 of 24 |
| With those, and the PING described below | 0 of 24 |
| etcd 3.7.4 | 0 of 12 |

With the PING, scenario `haproxy` hung in 0 of 12 runs, and `haproxy-idle`, which has no Puts, in 0 of 3. The larger stream window alone also had no hang in 12 runs.
The connection's stays, because the deadlock is possible with either kind of credit.

**The first fix had windows of 4 MiB.** A client that sent a million renewals through HAProxy while the member was paused for 2 s still hung, after 290,000 of them.
With 1 GiB, a member of 2 GiB answered them all. One of 128 MiB ended the stream with `Unavailable`, and served the next renewal on the same connection.

**Wrong guesses.**

- [The earlier series](../request-windows.md) suggested that a large connection window causes the hang. A small one probably helps only by accident. If a stream times out before HAProxy has sent its headers,
  HAProxy sends RST_STREAM on stream 0, and the server closes the connection for that violation, which ends the deadlock.
- One hang showed 100 streams in the send list of an idle connection. That looked like a lost wakeup in HAProxy, so the server pinged each connection whose large input had stopped.
  But that experimental build, which hung in 10 of 28 runs, had a deadlock of its own between two mutexes, which explains the same state. The PING made no difference, and was removed.

**Test.** `TestOnlyProxiedRenewalsOfGRPCGoGetLargeWindows` checks the server's part. The hang itself needs HAProxy.
