# A renewal on a cut-off follower moves late

**Found by** the client tester.

**Symptom.** With 10 clusters on 4 cores, 1 or 2 of 200 leases with a TTL of 5 s expired beside a cut-off follower, in 3 of 10 runs.

**Cause, by reading.** The last renewal can precede the cut by 2.2 s. The follower redirected the next one only after missing its leader, which takes up to 2 s, and clientv3 then waits 0.5 s. That leaves 0.3 s for all scheduling delays.

**Change.** A delayed member also redirects a renewal that has waited for an election timeout, although it still knows a leader. That adds up to 0.5 s.

**Result.** Unproven: at the same density, 20 of 20 runs lost no lease both before and after the change. No test shows the loss.

**Cost.** A client whose only member is delayed, and answers a renewal that late, reconnects for up to 1 s.
