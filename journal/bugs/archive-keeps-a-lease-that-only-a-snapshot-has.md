# A revoked lease without keys stayed in every restore until the next snapshot

- **Found by** the tester of the operator's tools.
- **Symptom.** A lease was granted, got into a snapshot and was revoked, all between two listings. Every restore from that snapshot had it.
- **Cause.** The command had never seen the lease, so it recorded no Remove lease.
- **Fix.** It reads the lease IDs while it verifies a snapshot, and removes those that the next listing lacks.
- **Rejected.** An `all_leases_since` after each snapshot would write every lease again.
- **Cost.** One more pass over a snapshot's leases, and 8 bytes for each until its upload ends.
- **Test.** `TestLeaseThatOnlyASnapshotHasSeenIsRemoved`.
