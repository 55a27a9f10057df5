# A refused Lock left its own lease

**Found by** the tester of Auth, by reading.

**Symptom.** Each forbidden `Lock` or `Campaign` without a lease left one for 60 s. That counted toward its tenant's `--max-leases`, and the caller did not know the ID.

**Cause.** The call grants the lease before its first write, and its cleanup deleted only the key.

**Fix.** A failed call revokes the lease that it has granted.

**Cost.** One more command for such a call. After `Unavailable` the lease is left to expire, so that the caller does not wait for a member without a quorum.

**Test.** `TestRefusedLockLeavesNoLeaseOfItsOwn` in `auth`.
