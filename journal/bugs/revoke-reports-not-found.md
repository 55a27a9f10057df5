# A revoke that worked reported "lease not found"

- **Found by** a measurement in [leases.md](../leases.md#results), and reproduced by the tester of suspected bugs.
- **Symptom.** clientv3's only `Revoke` call for a lease with 2 to 4 million keys returned `requested lease not found`.
- **Cause.** The committed command outlasted the request timeout of 7 s. clientv3 repeats a revoke after `Unavailable`, and the repeat found no lease.
- **Fix.** The timeout of a removal excludes the ticks in which the member applies entries. That also covers a revoke that is queued behind another client's long delete.
- **Rejected.** Reporting success when the lease is gone after a timeout: two revokes of one lease could then both succeed.
- **What remains.** If the member or the connection fails after the commit, the repeat is the same request as another client's late revoke. No server can tell them apart.
- **Cost.** A revoke can take longer than 7 s.
- **Test.** `TestRevokeOutlastsTheRequestTimeoutDuringALongApply`.
