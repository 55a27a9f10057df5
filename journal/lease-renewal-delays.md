# Renewals on a loaded connection

**Problem.** Renewed leases expired when their connection carried other load. Release 0.3.0 had two rules against that: an [unlimited connection window](bugs/writes-limit-renewal-rate.md)
for clients with many leases, and a [1 KiB stream window](bugs/canceled-writes-delay-renewals.md) for those that then canceled many writes. The second repaired the first, and caused
[refusals](bugs/window-stays-low-after-cancellations.md), [timeouts without end](bugs/own-timeouts-keep-window-low.md) and [hangs of HAProxy](bugs/haproxy-hangs-after-lowered-window.md) after one pause of a member.

**Method.** `go run ./internal/bench/renewals -scenario NAME -server COMMAND`: one member of 2 GiB or etcd 3.7.4, and one clientv3 connection. Up to 16 runs shared four cores with other tests.
A lease is lost if clientv3 closes its channel.

## The window

Leases lost, one figure for each run. Only 0.3.0 lowers the stream window for cancellations. The 16 and 32 MiB windows had the trigger of 0.3.0.

| Scenario | Leases | 0.3.0 | No rule (4 MiB) | 16 MiB | 32 MiB | etcd |
|---|---|---|---|---|---|---|
| `steady-puts` | 500 | 0 | 500 | 0 | 0 | 0 |
| `steady-15kB` | 500 | 0 | Not run | 0, 474 | 0 | 0 |
| `earlier-backlog` | 2 | 0 | 0 | 1 | 1 | 0 |
| `timeouts-12kB` | 2,000 | 1,476 | 1,999 | 1,992 | 1,363 | 1,999 |
| `timeouts-100kB` | 100 | 0, 0, 0 | 88 | 89 | 86 | 87 |
| `timeouts-1MB` | 100 | 1 | 7 | 6 | 8 | 12 |
| `haproxy` | 2,000 | All, in 3 runs | 0 | 0 | 0 | 0 |

A larger window is needed where the member is the bottleneck, and harmful where the link is. So the trigger is now the member's own state: a full receive buffer in two consecutive
samples, 250 ms apart. The counts of leases, incomplete writes and cancellations are deleted.

**Wrong guess.** etcd's largest window, 16 MiB, seemed enough after one run. With the new trigger it lost 458, 0 and 208 leases in `steady-15kB`. The client handles a WINDOW_UPDATE frame only
after its queued calls, so the window must hold those too. 64 MiB lost none in seven runs.

Runs that lost a lease, of ten, and the leases lost in those:

| Scenario | Levee | etcd | Package `client` on Levee, of three |
|---|---|---|---|
| `earlier-backlog` | 0 | 3 (1) | Not run |
| `queued-puts` | 2 (49 and 50) | 10 (50) | Not run |
| `timeouts-12kB` | 10 (1,290 to 1,999) | 10 (1,998 or 1,999) | 0 |
| `timeouts-100kB` | 10 (86 to 90) | 10 (86 to 89) | 0 |
| `timeouts-1MB` | 10 (7 to 24) | 10 (14 to 24) | 0 |
| `large-reads` | 10 (2,784 to 3,058) | 10 (4,992 to 4,995) | 0 |
| `haproxy` | 1 (2,000) | 0 | Not run |

**Cost.** `timeouts-100kB` lost no lease in 0.3.0, and now loses as many as etcd. The other two overloads are also worse than in 0.3.0. In them, over 90% of the client's Puts fail in either release, whereas the deleted rule
broke healthy connections. In four alternating runs, `steady-puts` lost no lease and completed 201,000 to 226,000 Puts, against 180,000 to 239,000 in 0.3.0.

**Kept.** The [lowered window for bursts](bugs/burst-cannot-wait.md): without it, `TestBurstLargerThanItsMemoryWaitsInTheClient` failed in 3 of 3 runs. It does not cause the failure of
`TestBurstWaitsIfOpenStreamsIgnoreTheLoweredWindow`, which had 168 to 170 refusals in five runs with it and five without.

## Time that the member takes

Each renewal carries the random ID of its stream, which the leader stores in the lease's timer. Every 100 ms, a member asks each stream whether input may be waiting for it, and reports those with three
consecutive answers of yes. The leader expires no lease of a stream that was reported in the last second, up to 5 s beyond the TTL. A transport supplies only `HasPendingInput`.

- **Cost.** 4 bytes for each forwarded renewal. A timer and a report still fit into 128 bytes. A client that stops reading its responses can keep its leases 5 s longer.
- **Limits.** clientv3 abandons a lease 0 to 1 s after a TTL without a response, so it gains less than other clients. A paused follower reports nothing. A lease has no stream before its first renewal.
- **Rejected.** A set of leases for each stream on its member: it needs memory of its own, and a report for each lease. Renewing in the client's place and responding unasked: a client would take that for the answer to
  a later request, and rely on the lease for too long.

## Open under grpc-go's server

[Pacing](input-pacing.md) has since replaced the window of 64 MiB, and [the hangs of HAProxy](bugs/haproxy-hangs-after-a-pause.md) are fixed.

- **`large-reads`** needs a transport that sends renewal responses first. grpc-go has no priorities.
- **HAProxy 2.6.12** still hangs more often than with etcd. In three inspected hangs it had stopped reading its socket to the member, which held about 60 kB, and the member had nothing unread or unsent.
  With 4,000 leases and Puts of 7 kB, the hangs follow the member's connection window, which limits what HAProxy queues during the pause:

  | Server | Hangs |
  |---|---|
  | 4 MiB | 11 of 12 |
  | 1 MiB | 3 of 6 |
  | 512 KiB | 4 of 6 |
  | 256 KiB, never extended | 1 of 12 |
  | etcd, which starts at 64 KiB and follows the bandwidth-delay product | 0 of 12 |

  Wrong guesses: the limit of concurrent streams (2 of 16 hangs with a limit of a million, 1 of 16 with the usual one), and joined renewal responses (3 of 3 with separate ones).
  A fixed 256 KiB would limit every connection to 25 MB/s at a round trip of 10 ms, and `steady-puts` needs the extension. [Growing windows](request-windows.md) made the hang rarer.
