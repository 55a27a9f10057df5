# With Auth, renewals and serializable reads wait on a stalled member

**Found by** the connector tester.

**Symptom.** Beside a follower with a hung or full disk, one revocation expired 8 to 14 of 30 renewed leases, and every third serializable read timed out.

**Cause.** The member has a leader, so it waited for the whole request timeout to confirm its permissions.

**Fix.** `confirmUnlessDelayed` ends that wait soon after the member is delayed, also the one before a denial of clientv3 or Patroni. `redirectUnconfirmedCall` turns the result into the signal that moves each kind of call.

**Cost.** A client with no other member gets `Unavailable` sooner.

**Test.** `TestCallsWithAPasswordLeaveAMemberWithAHungDisk`.
