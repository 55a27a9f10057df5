# Leases that were read from a member of release 0.4.0 never got their owners

**Found by** the tester of the archive's fixes: after the member's upgrade, a restore granted a fourth lease with `--max-leases 3`.

**Cause.** `Unimplemented` counted as the answer that the leases have no owner.

**Fix.** Their owners stay unread. Each listing asks for one of them, and reads the rest once the member answers.

**Cost.** One more call for each listing on release 0.4.0.

**Test.** `TestLeaseOwnersAreReadAfterTheUpgradeOfTheMember`.

**Without the fix.** If no listing reads a missing owner, the test fails with a restored lease without its owner.
