# Beside an empty voter, a replaced password could remove a running one

**Found by** the tester of the fix in [obsolete-auth-change-decides-declaration.md](obsolete-auth-change-decides-declaration.md). Release 0.4.0 has the bug too.

**Symptom.** One voter had missed a change of root's password, or `auth enable`, a second had an empty disk, and the third was stopped. The first accepted `declare-lost` with the old password, or none.
When the third returned within 14 s and was elected, the command removed it.

**Cause.** `CheckAuthIsCurrent` required a majority of undamaged voters only if one was silent. The empty voter answered, so the stale log decided alone.

**Fix.** The newest log decides only among an undamaged majority, which is what makes it have every committed change.
A second check of the permit before the removal was considered, and left out. It would matter only beside a voter with an older copy of its disk, and there the declaration itself gives up the change of the password.

**Cost.** None: without such a majority the declaration could not elect a leader. The command now says so at once, instead of reporting an unknown outcome after 14 s.

**Test.** `TestStaleVoterBesideAnEmptyOneRefusesADeclaration`. Without the fix, the declaration starts.
