# A lagging member renewed leases for a deleted user

**Found by** the author of the access fixes, by reading.

**How it showed.** After `user delete` had returned, the user kept a lease alive through a follower that had not applied the deletion. So did an anonymous client after `auth enable`.

**Cause.** A renewal bypasses the log, so only the receiving member authorized it.

**Fix.** From format 5, a renewal carries its permit, and the leader refuses one that its own state has revoked. The member then catches up and decides again. A change of Auth returns once the leader has applied it.
A linearizable read before each renewal was rejected, because slow apply would then expire leases. So was a comparison of auth revisions alone: any change would stall every user of a lagging member.

**Cost.** 10 bytes and the name for each stream in a leader call, and one such call for each change of Auth. A user who has lost any permission waits until the member has caught up. The member still checks the keys that it knows the lease to have.

**Tests.** `TestLaggingMemberRenewsNoLeaseForADeletedUser` and `TestLaggingMemberRenewsOnlyAuthenticatedLeasesAfterAuthEnable` in `auth`.
