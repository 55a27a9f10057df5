# `AuthStatus` rejected an extended token on a restarted member

**Found by** the tester of the exchange of extensions.

**Symptom.** In the first second after a restart, `AuthStatus` answered `invalid auth token` to a token that was in use on another member.

**Cause.** It checks credentials without requiring them, and so did not pass through the code that fetches extensions before it rejects a token.

**Fix.** It calls `authorizeExpiredToken` too.

**Cost.** With an expired token, the call can wait for an exchange like any other.

**Test.** `TestAuthStatusOfARestartedMemberAcceptsAnExtendedToken`, which failed without the fix.
