# Waiting writes delayed the renewals of their connection

- **Found by** the watches tester.
- **Symptom.** With 8,000 or 30,000 Puts in flight on a connection, its leases of 2 s expired in 3 of 5 runs.
- **Cause.** There are two. While the pool of calls was full, the member stopped reading the connection for up to 1 s, and clientv3 sends a renewal up to 1.2 s
  after the last. And a renewal follows all calls that the client's transport has already queued.
- **Fix.** A connection with a renewal stream pauses for at most 0.1 s. If its client is grpc-go, it also gets a limit of concurrent HTTP/2 streams, which stays at least 512 above its admitted
  streams. The other calls wait outside the transport's queue. With 30,000 writers for 10 s, at a load average of about 160 on 32 cores, in four alternating runs each:

  | | Slowest renewal | On an idle connection of the same process | Leases lost of 50 | Puts acknowledged |
  |---|---|---|---|---|
  | No limit | 3.4 to 9.9 s | 0.3 to 0.5 s | 50 | 10,000 to 23,000 |
  | Limit | 0.8 to 1.5 s | 0.3 to 1.0 s | 0 to 22 | 74,000 to 92,000 |

  Four later runs with the limit, at a load average of 90 to 130, lost no lease.
- **Failed attempt.** At first every client got the limit. A tester showed that eetcd 0.6.0 then fails the calls above it.
- **Rejected.** Reading a flood of refused calls at normal priority changed nothing. A fixed limit would let slow calls and watches block new streams.
  Extending a lease while its connection has a backlog: clientv3 stops renewing after one TTL without a response, so the lease would only expire later.
  Responding before the request arrives would acknowledge a renewal that has not happened.
- **Cost.** Under overload, the writes of such a connection are refused sooner. A new stream, such as that of `KeepAliveOnce`, waits in the client among the calls, in no fixed order.
- **Test.** `TestWaitingWritesDelayRenewalsOnlyBriefly`, `TestUnreadCallsAreLimitedWhileARenewalStreamIsOpen` and `TestOpenStreamsDoNotExhaustTheStreamLimit`.
- **Open.** On a saturated machine the remaining delay can still exceed the 0.8 s that a lease of 2 s leaves. `TestRenewalOvertakesTheQueuedPutsOfItsConnection` shows it.
  Further attempts had the same load, on 12 cores at a load average of about 220, in three alternating runs each:

  | | Slowest renewal | On an idle connection of the same process | Runs that lost leases |
  |---|---|---|---|
  | Unchanged | 0.7 to 1.4 s | 0.4 to 1.2 s | 0 |
  | A limit 128 above the admitted streams | 0.7 to 0.8 s | 0.5 to 1.0 s | 0 |
  | A fixed limit of 512 | 0.5 to 0.9 s | 0.4 to 1.2 s | 0 |
  | No pause, and 256 unwritten refusals | 0.9 to 1.5 s | 0.5 to 1.4 s | 1 |
  | Control: the Puts on a third connection | 0.6 to 1.1 s | 0.6 to 1.1 s | 0 |

  The control is the best that any order of a connection's input could give, and it exceeds 0.8 s too: the client's process has 30,000 goroutines and too little CPU time. Lower limits gain
  less than the runs vary, and would make reads and new watches wait in the client behind slow writes, so none was kept.
  In two further pairs of runs, Levee lost 49 and 50 leases with renewals of 1.8 s, and etcd 3.7.4 lost all 50 with 3.6 and 9.4 s.

  With the stream limit in the first SETTINGS frame, 50 leases of 2 s and 6 to 8 s of steady writers, on two cores that the member and the client had to themselves, no run lost a lease:

  | Writers | Slowest renewal | With the Puts on another connection |
  |---|---|---|
  | 10,000, in 256 MiB | 0.33 s | 0.27 s |
  | 30,000, in 256 MiB | 0.74 s | 0.35 s |
  | 10,000 of 3 kB, in 2 GiB | 0.44 s | 0.17 s |
  | 10,000, on one core beside two busy loops, three runs | 1.0 to 1.5 s; one run lost 48 leases | 0.8 to 1.4 s |

  So the loss needs saturated cores, where a renewal on an idle connection is too late as well.
