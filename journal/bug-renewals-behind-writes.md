# Waiting writes delayed the renewals of their connection

- **Found by** the watches tester.
- **Symptom.** With 8,000 or 30,000 Puts in flight on a connection, its leases of 2 s expired in 3 of 5 runs.
- **Cause.** There are two. While the pool of calls was full, the member stopped reading the connection for up to 1 s, and clientv3 sends a renewal up to 1.2 s
  after the last. And a renewal follows all calls that the client has already queued on the TCP connection.
- **Fix.** A connection with a renewal stream pauses for at most 0.1 s. With 8,000 Puts in flight, the slowest renewal then took 0.35 s.
- **Rejected.** The second cause is still open: with 30,000 Puts in flight on a saturated machine, a renewal took 1.7 to 4.2 s. Reading a flood of refused calls at
  normal priority changed nothing (1.6 s). A limit on concurrent HTTP/2 streams would keep the calls in the client, but would also block its new renewal and watch
  streams; it was not built.
- **Cost.** Under overload, the writes of such a connection are refused sooner.
- **Test.** `TestWaitingWritesDelayRenewalsOnlyBriefly`. `TestRenewalOvertakesTheQueuedPutsOfItsConnection` shows the open part.
