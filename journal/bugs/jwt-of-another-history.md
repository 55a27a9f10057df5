# A JWT outlived a password change

**Found by** the testers of Auth and of backups.

**How it showed.** After a restore, a member's JWT still wrote although its user's password had been changed. So did another issuer's JWT with a future `revision`, and one without `exp` never expired.

**Cause.** A token ends when its user's password revision exceeds its own. A restore lowers the revisions, and nothing limited a token's.

**Fix.** A member's JWT names its cluster's ID in a private claim. Every JWT needs `exp`, and a revision above the state's is invalid after a linearizable read.

**Cost.** An issuer that omits `exp` or signs a constant high revision must be corrected. Clients authenticate again after a restore or a cutover.

**Tests.** `TestJWTNeedsAnExpiryTimeAndNoOtherClusterID` in `authenticate`; `TestIdentityOfAFutureRevisionIsInvalid` in `auth`.
