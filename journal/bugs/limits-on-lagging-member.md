# A lagging member ignored a new tenant's limits

**Found by** the tester of Auth.

**How it showed.** After `levee tenant set --max-leases 2 --quota 10KiB` had returned, a paused follower granted 100 leases, which were never counted, and stored 100 KB.

**Cause.** The receiving member decided whether a grant had a tenant, and whether a quota existed.

**Fix.** Every grant names its caller, and apply looks up the tenant. From format 5, a Txn with Puts carries the version of the quotas that its member knew; apply rejects an old one, and the member checks again.

**Cost.** A grant holds its caller's name. Once a quota exists, a Put has a few more bytes and is copied once more. A change of a quota repeats the Puts in progress.

**Tests.** `TestLaggingMemberRespectsTheLimitsOfANewTenant` in `limits`.
