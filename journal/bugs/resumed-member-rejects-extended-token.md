# A resumed member rejected a token in continuous use

**Found by** the tester of the token fixes.

**Symptom.** For about 1 s after a restart or a pause, a member answered `invalid auth token` for a token that another member saw twice a second.

**Cause.** It rejected an expired token with an outdated table of extensions. A first fix covered only the time before the first exchange of a process: not a pause, a member that returns as the leader, or `Status` and backups.

**Fix.** A member rejects a correctly signed simple token as expired only within two exchange intervals of a complete exchange. Otherwise it exchanges first, and answers `Unavailable` if that fails.
A leader whose own table is outdated says so until the others have had two intervals to send theirs.

**Cost.** Rejecting an expired token can take 2 s after a start or a long election. Until every member runs release 0.5.0, the member makes one attempt and then rejects the token, because an earlier leader refuses all exchanges.

**Test.** `TestReturnedMemberFetchesExtensionsBeforeItRejectsAToken` in `authenticate`.

**Without the fix.** If any earlier exchange counts as current, both cases of the test fail. If a new leader's table counts at once, the leader's case fails.
