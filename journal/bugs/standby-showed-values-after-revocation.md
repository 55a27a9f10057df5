# A standby showed a revoked user later values

**Found by** the Auth and migration testers. Release 0.4.0 has it.

**How it showed.** A user read from the standby a value that was written after the source had revoked that user's role.

**Cause.** Events were copied at once, and users only every second.

**Fix.** Before it copies revisions that it has received since its last check, `levee migrate` reads the source's auth revision, and copies the users if that has changed.

**Cost.** One `AuthStatus` call for each group of revisions. If the source is silent for 11 s, the events are copied without the check, because a forced promotion would otherwise lose them.

**Test.** `TestStandbyShowsNoLaterValueToARevokedUser` in `follow`.
