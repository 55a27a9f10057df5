# A cut-off member rejected valid tokens after any change of Auth

**Found by** the tester of the access fixes, which had caused it.

**How it showed.** After an unrelated role was added, a new token of root got `invalid auth token` from a cut-off follower, even for `Status`.

**Cause.** A member refuses a token with a revision that it has not reached, because no password change would end another issuer's JWT with such a revision. Members put the current revision into their own tokens.

**Fix.** A token has the oldest revision at which its password is valid (`GetPasswordIdentity`).

**Cost.** None. A member that lacks the user or the new password still refuses the token.

**Test.** `TestLaggingMemberAcceptsATokenThatFollowsAnUnrelatedChange` in `auth`.
