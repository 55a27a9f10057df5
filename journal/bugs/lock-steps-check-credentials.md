# Each step of a Lock or Observe checked the credentials again

**Found by** the Auth tester, and the tester of the whole record.

**How it showed.** An open `Observe` ended with `invalid auth token` at the first change of leader after its token had expired. After a password change, every waiting `Lock` of that user failed and left its key.

**Cause.** Each inner call had its own session, and the cleanup used the caller's token.

**Fix.** The inner calls share the identity of the first, and still check its permissions. The cleanup runs as root: it deletes only the call's own unchanged key, and the user may no longer exist.

**Cost.** One context lookup for each authenticated call.

**Tests.** `TestObserveOutlivesItsToken`, `TestLockThatLosesItsAuthorizationDeletesItsKey`.
