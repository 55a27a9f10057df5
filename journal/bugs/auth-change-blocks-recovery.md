# A crash just after a change of users blocked `declare-lost` and stale backups

**Found by** the tester of the access fixes. The fix of [incomplete-auth-state.md](incomplete-auth-state.md) had caused it.

**How it showed.** All members lost power within 5 s of a password change, and two of three returned. Both refused `declare-lost` and `snapshot save --allow-stale` for good, even with Auth off.

**Cause.** A member refused every guarded call until it had applied the last change of Auth in its log. That needed a leader, and a leader needed `declare-lost`.

**Fix.** At its start, a member computes the users and roles that the changes in its log lead to (`findUnresolvedAuth`). If Auth is off with and without each of them, it waits for none. Otherwise the last state with Auth on decides the calls that recover a cluster.
Requiring both the older and the newer state to allow a call was rejected: after a change of root's password, no password satisfies both.

**Cost.** Such a start reads the unapplied log twice. For those calls a member honors a change that root has sent and that may never commit, and ignores a last `auth disable`.

**Test.** `TestCrashAfterAChangeOfAuthDoesNotBlockRecovery` in `auth`.
