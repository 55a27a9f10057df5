# A promotion ended leases that had outlived their last key

- **Found by** the tester of standbys, as a regression of the fix for [half a revoke](promoted-standby-has-half-a-revoke.md).
- **Symptom.** A live lease was missing after a cutover by the command of release 0.4.0, after a reload that was finished without the source, and after an outage of the standby in which its last key was deleted.
- **Cause.** Only a listing by a copier that kept up emptied the queue of possible revokes.
- **Fix.** The target empties the queue when a session sets a lease before its first confirmation, as a snapshot and the earlier command do. While the copier is behind, a goroutine lists the leases after deletions. The copier uses the last such listing when it reaches its revision, also without the source.
- **Cost.** A second listing while the copier is behind, 8 bytes for each lease in it, and one call to the target for each lease that it lacks.
- **Tests.** `TestPromotionKeepsALeaseThatALaterSessionHasListed`, `TestPromotionKeepsALeaseThatOutlivedItsSpooledDeletion`.
- **Without the fix.** Without `dropOutdatedRevokes`, the first test fails for a reload and for release 0.4.0. Without the listings during an outage, the second gets no confirmation.
