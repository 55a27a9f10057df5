# A backlog of writes hid that a connection needed the unlimited window

- **Found by** the clients tester, as a regression of the threshold of [16 leases in 4 s](writes-limit-renewal-rate.md).
- **Symptom.** 2,000 callers put 6 kB over 100 Mbit/s, and no Put failed. 97 of 100 leases of 10 s expired if their stream opened during the load, and 3 to 10 of 12 if it opened before.
- **Cause.** The threshold counts the renewals that arrive. A stream that already takes turns with the writes sends about one per second there, so it never reached the threshold.
- **Fix.** A stream with a second lease also gets the unlimited window when a renewal arrives while 128 writes are incomplete. A client without a window still sends its HEADERS frames, so that shows its backlog. Neither case then lost a lease, in one run each.
- **Rejected.** The unlimited window for every second lease: a connection without a backlog does not need its costs.
- **Cost.** Such a connection has those costs, and the open part of [the canceled writes](canceled-writes-delay-renewals.md). Under overload with a timeout of 1 s, 2, 3 and 12 leases all survived.
  With 5 s, one of two expired, with and without the fix.
- **Test.** `TestLaterPutsDoNotOvertakeTheRenewalsOfTwoLeasesOnceWritesAreIncomplete`.
- **Later.** Release 0.4.0 [replaced these window rules and their tests](../lease-renewal-delays.md).
