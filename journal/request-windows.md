# Which request windows keep renewals timely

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
| 32 MiB | 16 KiB | 2 of 2 | 0, 0, 0, 0 |

**Wrong guess.** A small stream window alone does not keep the leases. Release 0.3.0 also had an unlimited connection window, and both are needed.
No constant connection window serves both loads.
