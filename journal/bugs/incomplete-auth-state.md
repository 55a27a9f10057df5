# A member without its data took Auth for disabled

**Found by** the testers of Auth and of membership.

**How it showed.** Callers without credentials read `levee top` and profiles from a starting member, and removed a voter through one that had discarded its data. After a crash that followed `auth enable`, a member without a quorum gave anyone its keys and a backup.

**Cause.** An empty or partly replayed store says that Auth is off. The commit index is stored lazily, so a replay can also end before a change that the member had enforced.

**Fix.** `waitForAuthState` admits no guarded call until the state is complete: after a linearizable read, or once the member has applied its stored commit index and every change of Auth in its log ([except for recovery](auth-change-blocks-recovery.md)). A report or a profile is authorized again before it is sent.
An empty entry after each change was rejected, because a member can crash before it receives that entry.

**Cost.** In those states there is no profile, `levee top` or stale backup, even without Auth. `Status` is still answered; it has nothing that the probes and metrics lack.

**Tests.** `TestEmptyMemberServesNoAnonymousCaller`, `TestMemberThatCrashedAfterAuthEnableServesNoAnonymousCaller` and `TestReportIsNotSentIfAuthIsEnabledMeanwhile` in `auth`.
