# Leases restored from an archive did not count toward their tenant

**Found by** the author of the access fixes, by reading.

**How it showed.** After a restore from `levee backup`, a tenant at its `--max-leases` could grant that many leases again.

**Cause.** The archive had no owner for a lease. Replaying a change of any tenant also gave every tenant a new identity, which detached the leases of the snapshot.

**Fix.** `levee backup` reads the owners of new leases (`/levee.Tenants/LeaseOwners`, for root) and records them in the key of a Set lease. A replay keeps the identity of a tenant that exists already.

The first fix recorded the TTL before it read the owner, and a busy segment ended between the two. Both are now recorded in one change, also for the keys that arrive while a segment ends.

**Cost.** One call for each 256 leases whose TTL is read, for the last of which the watch waits. A lease lacks its owner if release 0.4.0 has recorded it, or if the cluster was lost between the two reads: its TTL is kept then, so that its keys do not expire early. If a tenant was deleted and created again since the snapshot, its earlier leases can count until they end.

**Tests.** `TestArchivedLeaseCountsTowardItsTenant`, `TestLeaseOwnerIsArchivedWithItsKey` and `TestLastLeasesOfABusyArchiveCountTowardTheirTenant` in `backup`.

**Without the fix.** If a segment's last read omits the owners, the third test failed in 8 of 9 runs; it needs a key that arrives during the read before. If no owner is read, the first two fail.
