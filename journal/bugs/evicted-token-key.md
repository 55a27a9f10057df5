# One member's restarts invalidated another's new tokens

**Found by** the tester of Auth.

**How it showed.** At the 128th restart of a follower, a token that the leader had issued 0.3 s earlier became invalid.

**Cause.** The state keeps the last 128 token keys, and dropped that of a running process.

**Fix.** Before it issues a token, a process replaces a key that is within 60 additions of being dropped: 48 starts, and the replacements of up to 12 members. The first version left those out, and its test also passed without the fix, because it added the evicted key again before it checked. Proposing the key again after its removal was rejected, because its tokens are invalid meanwhile. Apply is unchanged.

**Cost.** One more entry for each 68 process starts and member.

**Tests.** `TestNewTokenSurvivesTheRestartsOfOtherMembers` in `authenticate`.
