# A standby showed a revoked user later values

**Found by** the Auth and migration testers. Release 0.4.0 has it.

**How it showed.** A user read from the standby a value that was written after the source had revoked that user's role.

**Cause.** Events were copied at once, and users only every second.

**Fix.** Before it copies revisions that it has received since its last check, `levee migrate` reads the source's auth revision, and copies the users if that has changed.

**Failed attempt.** The first fix skipped the check if the source was silent for 11 s, so that a promotion would have the spooled events. The user then read the later value, and would have kept that permission after a promotion.
Now no event is copied without a check. While the target is behind, a second goroutine repeats the check every 100 ms, so the backlog is still copied after the loss of the source.

**Cost.** One `AuthStatus` call for each group of revisions, and up to ten more a second. A promotion lacks the writes after the last check. If that check has found a change of users, it lacks the whole backlog.

**Tests.** `TestStandbyShowsNoLaterValueToARevokedUser`, `TestStandbyOfASilentSourceShowsNoLaterValueToARevokedUser` and `TestStandbyGetsItsBacklogAfterTheLossOfItsSource` in `follow`.
