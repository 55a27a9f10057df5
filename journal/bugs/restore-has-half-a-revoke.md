# A restore had half of a revoke

- **Found by** the review of [the same bug in a standby](promoted-standby-has-half-a-revoke.md).
- **Symptom.** A restore to a point between a revoke and the next listing of `levee backup` had the lease without its keys. A holder that still ran kept renewing it beside a second holder. So it was with each copy of a standby that had not confirmed the deletion: a restore, an export, an archive and a new standby.
- **Cause.** The deletions come from the watch, and the removal of the lease from the next listing. By reading, a lease that a snapshot had was never removed if it ended before the command had read its TTL.
- **Fix.** The replay notes the lease of each revision's first deleted key, and removes it if it ends up without keys. It keeps the lease if a listing, also one after the restored point, shows that it lived. Segments record how far the listings reach, and each removal when its lease was last seen. The copies of a standby apply its queue of possible revokes.
- **Cost.** A live lease without keys ends if no listing has followed its last deletion. An archive of release 0.4.0 has no listings, so a first version ended each such lease since the snapshot. It now keeps those that it does not remove, and so can still have half of a revoke from its last second. An idle cluster gets one more segment after a deletion. The command has one more map entry for each lease, and a replay without room for the snapshot tracks a third fewer changed keys.
- **Limit.** A lease that is [revoked and granted again](archive-misses-a-repeated-grant.md) under its ID between two listings counts as having lived.
- **Tests.** `TestRestoreHasAllOfARevokeOrNone`, `TestRestoreKeepsALeaseThatWasListedAfterTheDeletionOfItsLastKey`, `TestArchiveOfAStandbyKeepsOnlyTheKeylessLeasesThatItHasConfirmed`, `TestCopiesOfAStandbyHaveAllOfARevokeOrNone`.
