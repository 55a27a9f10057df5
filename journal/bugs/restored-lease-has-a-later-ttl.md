# A restored lease had the TTL of a later grant of its ID

- **Found by** a tester of standbys and archives.
- **Symptom.** With a long `--interval`, `extract --time` gave a lease of 600 s the 3 s of a grant 17 s later, so its key expired.
- **Cause.** `playSegment` applied every Set lease of the segment, because a TTL follows its key, also one after the lease's later removal.
- **Fix.** It omits a Set lease that follows an omitted Remove lease. A revoke and a grant between two listings leave no Remove lease, and have [their own fix](archive-misses-a-repeated-grant.md).
- **Cost.** During a restore, one map entry for each lease that the last segment removes after the point. The format is unchanged.
- **Test.** `TestRestoredLeaseDoesNotGetTheTTLOfALaterGrant`.
