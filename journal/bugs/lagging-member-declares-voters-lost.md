# A caller without credentials removed a voter after a power loss

**Found by** following a lead of the tester of the access fixes.

**Symptom.** All members lost power just after `auth enable`, and one follower had not stored it. An anonymous `levee member declare-lost` through that follower removed the absent voter, although the other survivor refused the same caller.

**Cause.** The call needs no leader, so only the called member authorized it, with its own users and roles. The same held for a deleted administrator.

**Fix.** Before a declaration, the member asks the remaining voters, and refuses if an undamaged one has newer users. A majority must answer, and so one of them has every acknowledged change.
Comparing auth revisions for that [was wrong](obsolete-auth-change-decides-declaration.md).

**Cost.** The operator may need another endpoint, which the error names; the command tries all that it is given. A declaration waits 7 s for a voter that does not answer.
The lagging member still serves a stale backup of its older data.

**Test.** `TestLaggingMemberDeclaresNoVoterLostForACallerThatAnotherVoterRefuses` in `auth`.
