# Steady writes limited their connection to about ten renewals per second

- **Found by** the transport tester.
- **Symptom.** In 2 GiB, one clientv3 connection renewed 500 leases of 10 s while 3,000 callers put 6 kB. About 475 leases expired, although no Put failed or took 2 s. etcd lost none.
- **Cause.** The member reads no faster than it admits writes, so the sockets held the connection's whole HTTP/2 window of 4 MiB. Without a window, grpc-go's writer still takes
  every submitted call into its list of active streams. It then sends one message of each in turn, and all renewals share one stream. A client with counters in that writer showed it (8 cores, loopback, one run each):

  | Server | Attempts to send that found no window | Active streams when a renewal was sent | Renewals sent in 3 s, of about 500 due |
  |---|---|---|---|
  | Before | 71% | 2,200 | 31 to 37 |
  | etcd 3.7.4 | 31 to 53% | 1 to 6 | All |
  | With the fix | 0 | 1 | All |

- **Fix.** Once a grpc-go client renews 16 leases on a stream within 4 s, the member adds 1 GiB to the connection's window. The client's writer then blocks in its socket, and the backlog stays in its FIFO queue.
  The window had also limited the content of a receive buffer that the kernel tunes, up to 32 MiB. So that connection's buffer stays at 1 MiB at most. A renewal stream that opened during the load kept its leases too.
- **Rejected.** A large window for every connection: the small one limits [a burst of large values](burst-cannot-wait.md), and the input of clients that do not read while they write.
  A single lease needs only one turn, so it gains nothing. A lower limit of concurrent streams only shortens the turns, and delays reads and new watches.
- **Failed attempt.** The first test counted the Puts that real writers completed during 1,000 renewals. It passed without the fix in most runs, because the client was not always faster than the member.
  The present one withholds the member's frames from the client, and checks the order of the client's output.
- **Regression, found by the transport tester.** A blocked writer handles a call's cancellation only after its data, so timed-out Puts queue without limit. Overloading 100 Mbit/s for 6 s expired two leases of 10 s,
  and blocked the connection for 10 s more. The first version took effect at the second lease. Now only a connection that [needs the rate](backlog-hides-renewal-rate.md) has the unlimited window,
  and [its canceled writes get a low stream window](canceled-writes-delay-renewals.md). The fix stays, because the old bug needed no overload.
- **Cost,** only for such a connection, until it closes. Three alternating runs each, at a load average above 100:

  | | Before | With the fix |
  |---|---|---|
  | 2 GiB, 3,000 writers of 6 kB: Puts in 5 s | 61,000 to 68,000 | 57,000 to 62,000 |
  | The slowest of them | 0.6 to 0.8 s | 1.0 to 1.4 s |
  | 128 MiB, refused of a burst of 1,000 Puts of 100 kB | 736 to 742 | 771 to 882 |
  | Of 400 of 30 kB | 167 to 197 | 97 to 182 |
  | Of 1,000 of 10 kB | 474 to 636 | 69 to 180 |

  It sends at most 1 MiB for each round trip, or twice `net.core.rmem_max` if that is less. That was not measured.
- **Limit.** The requests of a watch stream take the same turns on a connection without several leases. That delays the creation of watches, but loses nothing.
  [The delay of a single renewal](renewals-behind-writes.md) has another cause: the empty Puts of its test do not fill the window.
- **Tests.** `TestLaterPutsDoNotOvertakeRenewalsBehindABacklog`, `TestUnlimitedWindowIsGrantedOnceAndOnlyToGRPCGo` and `TestKernelDoesNotTuneTheReceiveBufferOfAnUnlimitedWindow`.
- **Later.** Release 0.4.0 [replaced these window rules and their tests](../lease-renewal-delays.md).
