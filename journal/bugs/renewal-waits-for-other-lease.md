# A renewal waited for another lease of its stream

- **Found by** the watches tester.
- **Symptom.** A clientv3 client revoked a lease with 2 million keys. Its other lease, which it kept renewing, expired and lost its key.
- **Cause.** clientv3 goes on renewing a lease that it revokes. The leader cannot answer that until the revoke is applied, and the stream answered
  in request order, and read nothing meanwhile. Any expired, revoked or unknown lease had that effect during any long apply.
- **Fix.** The stream defers an undecided renewal to a second goroutine, and continues. That goroutine exists only while there are such renewals, and the
  `lease_streams` pool pays for both. To keep etcd's order where possible, the leader first [searches its unapplied log](renewal-waits-for-new-leader.md),
  which decides unknown leases and those of abandoned revokes at once.
- **Also.** A member that could not reach the leader held a renewal for 7 s, which left a session of 10 s no time to move. The stream now fails after 3 election timeouts.
- **Rejected.** Waiting briefly before later renewals overtake: the order would depend on the machine's speed. A fixed number of deferred renewals: a client
  that revokes more leases than that would block again.
- **Cost.** The response for a lease that is being granted or removed can follow later ones, as it can through etcd's grpc-proxy. If the pool refuses
  the memory, the stream fails with `Unavailable`.
- **Tests.** `TestRenewalsOvertakeARevokedLeaseDuringALongApply`, `TestAbandonedRevokeDoesNotDelayRenewals` and `TestRenewalWithoutLeaderFailsAfterThreeElectionTimeouts`.
