# A promoted standby had half of a revoke

- **Found by** an operator tester.
- **Symptom.** A lock's lease was revoked, a waiter took the lock, and the source was lost within 2 s. After `promote`, the first holder kept renewing its lease, and both held the lock.
- **Cause.** The deletions came from the watch, and the removal of the lease only from the next listing. No event tells a revoke from another deletion.
- **Fix.** The target queues the lease of each revision that starts with the deletion of a leased key. Each listing confirms the leases up to a revision, and a promotion removes the queued ones that have no key. A cutover confirms all of them first.
- **Rejected.** A check at the source before each deletion would delay the copy, and lose the backlog with the source.
- **Cost.** A new change in format 5, and one small record for each batch that deletes a leased key. A forced promotion also ends a live lease whose last key was deleted since the last listing, such as the session of a mutex that was just unlocked.
- **Tests.** `TestForcedPromotionHasAllOfARevokeOrNone`, `TestCutoverKeepsALeaseWhoseLastKeyWasJustDeleted`.
- **A standby's standby** had the same gap, because the first standby still lists such a lease. Its command now confirms no revision that the first has not (`TestForcedPromotionOfAStandbysStandbyHasAllOfARevokeOrNone`).
- **Without the fix.** If no possible revoke is queued, `TestForcedPromotionHasAllOfARevokeOrNone` finds the revoked lease. If a confirmation removes none, `TestCutoverKeepsALeaseWhoseLastKeyWasJustDeleted` fails.
