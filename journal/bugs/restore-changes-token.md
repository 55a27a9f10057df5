# After a restore, the founder's usual token was refused

**Found by** the tester of the split-brain fixes.

**How it showed.** A founder had the token `production`, and the added members had none. All were restored without a token. After losing its disk, the founder waited for a correct token. If it started first, its second cluster never stopped.

**Cause.** The restored cluster had the default token, so the founder's usual flags looked like those of another cluster.

**Fix.** Each member publishes the hash of its own token with its name. Both checks also accept the token that the member last ran with.

- Refusing the first start after a restore with another token was rejected: it breaks the documented restore.
- Giving a restored cluster no token was rejected: it would either [stop a deliberate successor](abandoned-voter-stops-cluster.md), or never stop a second cluster.

**Cost.** Format 3: one field for each member.

**Tests.** `TestFounderKeepsItsTokenAfterARestoreWithAnother` in `consensus`.
