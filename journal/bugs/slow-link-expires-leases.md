# A slow link to the leader expired renewed leases

- **Found by** the core tester.
- **Symptom.** With a one-way delay of 300 or 450 ms on the leader's links, Puts succeeded, but renewals through followers got no response. 10 and 12 of 12 leases expired.
- **Cause.** A follower's call takes one round trip to the leader, and one or two to confirm its term. The follower abandoned it after one election timeout, and started again.
  The leader hands over only when a single round trip takes that long.
- **Fix.** A call stays open for three election timeouts. Its queries are still repeated after each one, and the first answer counts. A call delays the next by at most a quarter of an election timeout.
- **Rejected.** Only a longer timeout: a lost call would outlast the minimum TTL, and a renewal would wait for the call before its own. A delay of a whole election timeout: with calls of 2.7 s, 70 of 100 renewals timed out.
- **Cost.** With a slow leader, a member has up to 12 open calls instead of one. A stream still waits for one batch of renewals before it sends the next, so such a link needs a TTL of about 10 s.
- **Test.** `TestRenewalsSucceedOverASlowLinkToTheLeader` and `TestLostCallIsRepeatedAfterAnElectionTimeout`.
