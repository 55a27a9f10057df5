# A standby that was catching up showed a value that was removed before a grant

- **Found by** the review of [an earlier fix](users-overtook-the-backlog.md).
- **Symptom.** A key was deleted and a user then got a permission for it, while no `levee migrate` ran. Until the standby had copied the deletion, that user could read the value.
- **Cause.** The source gives only its current users, and no position of a change among the events. Copying them later would show new values to revoked users.
- **Fix.** The users are preceded by the revision of their snapshot. Below it, only the root role reads keys. A standby's standby inherits that revision.
- **Rejected.** The intersection of the old and the new permissions shows a value that existed only between a revocation and a second grant. It also needs an auth revision that the source never had.
- **Cost.** A new change in format 5. After a change of users, the other users' reads get `Unavailable` until the standby has copied the writes up to the download.
- **Tests.** `TestGrantShowsNoValueThatWasDeletedWhileNoFollowerRan`, `TestUserReadsOnceTheStandbyHasReachedTheRevisionOfItsUsers`.
- **Open.** A forced promotion in that interval serves the later users with the earlier keys, and says so (`TestForcedPromotionShowsNoValueThatWasDeletedBeforeAGrant`). The permissions of its revision are unknown, and the removal is among the writes that it loses. Only dropping every permission would be safe, which would stop all clients of a failover.
