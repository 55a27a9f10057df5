# After an earlier backlog, an overloaded link expires even two leases

- **Found by** the clients tester, as a regression of the unlimited window for a connection with a write backlog.
- **Symptom.** A connection with two leases of 10 s had 250 writers of 60 kB for 7 s, without a failure. Later, Puts with a timeout of 3 s overloaded its 100 Mbit/s, and both leases expired. Without the earlier writers, both survived.
- **Cause.** `HasWriteBacklog` gives the connection the unlimited window. [Seconds of Puts then queue before the renewals](canceled-writes-delay-renewals.md), before the member sees the first reset.
- **Open.** No fix was built. HTTP/2 cannot take back a connection's window. Without that window, later writes overtake the renewals, which needs no timeouts.
- **Test.** `TestRenewalOfFewLeasesOvertakesCanceledPutsAfterAnEarlierBacklog`, which is expected to fail.
- **Later.** Release 0.4.0 [replaced these window rules and their tests](../lease-renewal-delays.md).
