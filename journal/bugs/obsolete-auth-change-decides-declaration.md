# An uncommitted change of Auth decided who could run `declare-lost`

**Found by** the tester of the fix in [lagging-member-declares-voters-lost.md](lagging-member-declares-voters-lost.md), which had caused the second symptom.

**Symptom.** A leader lost power with an uncommitted change of Auth, and returned after another voter had died. A replaced password then removed that voter, or both survivors refused the valid one.

**Cause.** The survivors compared the auth revisions of two different histories. A member that had not restarted also ignored the unapplied changes in its log, which the lost leader may have acknowledged.

**Fix.** Without a leader, the newest log of the remaining voters decides, by the term and index of its last entry. It has every committed change, and the declaration commits the rest of it.
Each member predicts the users that its whole log leads to when it is asked. A member with an older log accepts the call only if the newest one leads to the same root users, or to Auth disabled.

**Cost.** If the newest log ends with a change of root's password whose outcome was unknown, only the new password works. The lost voter may have committed it, so the old one cannot be safe.
A member refuses while a voter with a newer log cannot report its users, for example during the replay of a change of Auth. A voter of release 0.4.0 neither reports nor checks anything.

**Tests.** `TestObsoleteChangeOfAuthDoesNotDecideADeclaration`, `TestUnappliedChangeOfAuthInTheNewestLogDecidesADeclaration` and `TestMemberWithAnOlderLogAcceptsADeclarationIfRootIsUnchanged` in `auth`.
