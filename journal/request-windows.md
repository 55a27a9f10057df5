# Which request windows keep renewals timely

**Later.** The own HTTP/2 server solved both loads in other ways: [pacing](input-pacing.md), and [more credit for a proxy](bugs/haproxy-hangs-after-a-pause.md).

**Problem.** [Two loads](lease-renewal-delays.md) lose leases because of the member's HTTP/2 windows. HAProxy 2.6.12 hangs after a member's pause, and Puts of 100 kB that time out on a slow link delay renewals.

**Method.** `go run ./internal/bench/renewals -scenario haproxy-7kB` and `-scenario timeouts-100kB`, with experimental builds of a member of 2 GiB. Up to 12 runs shared four cores with other tests.
The two growing windows came from a patched grpc-go, whose estimator changed only the connection's window, from 64 KiB up to 64 MiB.

| Connection window | Initial stream window | HAProxy hangs | Leases lost of 100, in each run |
|---|---|---|---|
| 4 MiB (the present one) | 64 KiB | 4 of 4 | 86 to 90 |
| 4 MiB | 16 KiB | Not run | 82 |
| 4 MiB | 4 KiB | 4 of 4 | 73 |
| 4 MiB | 1 KiB | Not run | 78 |
| 64 KiB | 64 KiB | 0 of 4 | 88 |
| 64 KiB | 16 KiB | Not run | 86 |
| 128 KiB | 64 KiB | 0 of 4 | Not run |
| 32 MiB | 64 KiB | Not run | 85 |
| 32 MiB | 16 KiB | 3 of 3 | 0, 0, 0, 0 |
| Grows while the measured bandwidth rises, as in etcd | 16 KiB | 1 of 6 | 86, 87, 88 |
| Grows whenever a PING's round trip carries two thirds of it | 16 KiB | 4 of 9 | 0, 0, 0 |

The first row's leases are from the earlier runs. The last row also lost no lease in `timeouts-1MB` (one run) and `earlier-backlog` (two), but 1,999 of 2,000 in `timeouts-12kB`, whose Puts fit into the stream window.

**Wrong guess.** A small stream window alone does not keep the leases. Release 0.3.0 also had an unlimited connection window, and both are needed.
No constant connection window serves both loads.

**Decision.** The windows stay. No variant fixes both loads, and none was tested for throughput or memory. Under grpc-go, each also needs frames that its transport does not know of.
A stream window of 16 KiB adds a round trip to a request above 16 KiB. A connection window below 256 KiB cannot fill the largest receive buffer, which triggers the 64 MiB that `steady-puts` needs.

## What an own HTTP/2 server must do

1. Announce a stream window of 16 KiB in the first SETTINGS frame, and never change it. Grant the rest of a request in one WINDOW_UPDATE frame, once it has memory.
   That frame waits in the client's queue behind earlier cancellations, so a Put that times out sends little.
2. Start the connection window at 64 KiB, and grow it while the measured bandwidth rises. That made HAProxy's hang rare, and only a window of at most 128 KiB prevented it in every run.
3. Grow it further, up to 64 MiB, only while it stays exhausted: then grpc-go's client gives the renewal stream one message in each round. The last row can grow after a single round trip,
   which a burst through HAProxy presumably causes too. A requirement of a second or more is untested.
4. Charge received bytes, and stop reading at the limit, because a granted window cannot be taken back.
5. Send renewal responses first, and report `HasPendingInput`.

It passes if no scenario of `internal/bench/renewals` loses more leases than with etcd, `timeouts-100kB` loses none, and `TestCanceledPutsSendLittleOnceTheMemberHasSeenCancellations`, which is expected to fail, has been decided:
its Puts of 12 kB need a stream window near 1 KiB, which costs most writes a round trip.
