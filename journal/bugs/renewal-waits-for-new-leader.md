# A new leader renewed nothing during a long delete

- **Found by** the watches tester.
- **Symptom.** After `MoveLeader` during a delete of 8 to 12 s, no renewal was answered. clientv3 gave up after one TTL, and the lease expired later.
- **Cause.** A new leader does not know which leases its predecessor marked for removal, so it waited until it had applied the first entry of its term.
- **Fix.** The leader confirms its term, and searches the committed entries that it has not applied for grants and removals. For a lease that none of them names,
  its timers are as good as after apply. Such a renewal changes nothing, because the first entry of the term restarts every timer later.
  A revoke still waits for that entry, which would clear its mark.
- **Rejected.** Marking the removed leases once, at the election: a lease that the backlog both grants and removes has no timer yet, and remembering those takes memory
  that follows the backlog. Running the lease commands ahead of the store: that would repeat apply's rules on alarms.
- **Cost.** Each such call reads the unapplied entries, one read at a time for the whole member. In an established term the search delays the call's other answers by at
  most 50 ms. If a new leader's backlog cannot be read within an election timeout, renewals wait until it can.
- **Tests.** `TestRenewalsOvertakeARevokedLeaseDuringALongApply/new_leader` and `TestNewLeaderRenewsBeforeItsFirstEntryIsApplied`.
