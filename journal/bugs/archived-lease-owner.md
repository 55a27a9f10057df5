# Leases restored from an archive did not count toward their tenant

**Found by** the author of the access fixes, by reading.

**How it showed.** After a restore from `levee backup`, a tenant at its `--max-leases` could grant that many leases again.

**Cause.** The archive had no owner for a lease. Replaying a change of any tenant also gave every tenant a new identity, which detached the leases of the snapshot.

**Fix.** `levee backup` reads the owners of new leases (`/levee.Tenants/LeaseOwners`, for root) and records them in the key of a Set lease. A replay keeps the identity of a tenant that exists already.

**Cost.** One call for each 256 leases whose TTL is read. A lease of the last listing interval can still lack its owner, as can those that release 0.4.0 has recorded. If a tenant was deleted and created again since the snapshot, its earlier leases can count until they end.

**Tests.** `TestArchivedLeaseCountsTowardItsTenant` and `TestLeaseOwnerIsArchivedWithItsKey` in `backup`.

**Still open.** A segment can end between the read of a TTL and that of the owner. `TestLastLeasesOfABusyArchiveCountTowardTheirTenant` is an expected failure that showed this in 5 of 5 runs, and in none of 3 if the grants stopped 3 s before the command. No fix has been tried.
