# A target's earlier token got the permissions of the source's user

**Found by** the migration tester and the Auth tester. Release 0.4.0 has it.

**How it showed.** The token of the target's own `alice` read the source's data as the source's `alice`.

**Cause.** A token is valid if its auth revision is not below the user's, and the migration replaced the users and their revisions.

**Fix.** From format 5, a cluster whose users or roles have ever changed cannot become a target.

**Cost.** A target cannot have Auth before the copy, which sends the source's users ahead of any key.

**Tests.** `TestTargetThatHasHadUsersIsRefused` in `follow`.
