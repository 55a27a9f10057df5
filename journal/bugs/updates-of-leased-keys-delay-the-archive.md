# Updates of leased keys made `extract --time` refuse times

- **Found by** a tester of the fix for [repeated grants](archive-misses-a-repeated-grant.md), which caused it. No release has it.
- **Symptom.** With 10,000 leases of two keys, 3,000 updates a second and a round trip of 30 ms, the time marks paused for 250 to 300 ms at each upload, and `extract --time` refused those times. With 40,000 leases and 60 ms, the age cycled between 11 and 20 s.
- **Cause.** Each Put that did not replace the last Put of its lease made that lease unread. `endOpenSegment` reads unread leases under the session's mutex, and the head does not pass their keys.
- **Fix.** As in release 0.4.0, only a new key or an unrecorded lease causes a read. The first load now has no pause above 200 ms. The second has an age of 1 to 3 s, after up to 14 s during the first read of all leases (one run each).
- **Cost.** An existing key that is attached to a repeated grant has the earlier TTL until the recheck of 256 leases a second finds it. Release 0.4.0 kept that TTL until the next snapshot. `TestExistingKeyIsArchivedWithTheTTLOfARepeatedGrant` is now an expected failure.
- **Limit.** New keys of many leases still cause reads under the mutex. Without those, a repeated grant with a new key would get the earlier TTL, which 0.4.0 gets right.
- **Tests.** `TestUpdatesOfLeasedKeysAreArchivedWithoutReadsOfTheLease`, `TestOnlyANewKeyOrAnUnrecordedLeaseNeedsARead`.
