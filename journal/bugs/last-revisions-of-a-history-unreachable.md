# No flag extracted the last revisions before a rollback

**Found by** the tester of the operator's tools.

**Cause.** `--revision` was refused because two histories had it, and `--time` reaches only the last mark.

**Fix.** The flags can be combined. The time then selects the history.

**Test.** `TestTimeSelectsOneOfTwoHistories`.
