# A restore just after a snapshot had half of a revoke

- **Found by** the tester of the operator's tools.
- **Symptom.** A lease with a lock was revoked up to 1 s before a periodic snapshot. A restore to a revision just after that snapshot had the lease without its key, and its holder could renew it.
- **Cause.** `extract` applied a Set lease from before the snapshot, and skipped the deletions that the snapshot had. So the lease was no [possible revoke](restore-has-half-a-revoke.md).
- **Fix.** A lease that the snapshot lacks, and whose Put or Set lease precedes a skipped deletion, is a possible revoke at the last such deletion.
- **Rejected.** Omitting those Set leases would lose a live lease, because a read of leases can be ahead of the watch. Using the snapshot's revision would too: a listing is confirmed only up to a deletion.
- **Cost.** Such a lease without keys, granted just after the snapshot, is restored only once a later listing has confirmed it.
- **Test.** `TestSegmentDoesNotRestoreALeaseThatWasRevokedBeforeTheSnapshot`.
