# A Txn with a write kept sending its list to a deleted user

**Found by** the tester of earlier leads.

**How it showed.** 75 MiB of a list arrived after the user's deletion, if the Txn had a Put in either branch.

**Cause.** Only the response of a read-only Txn was guarded.

**Fix.** Every Txn that returns a range is guarded. Its error says that the request was applied, and has no status after which a client repeats it.

**Cost.** None.

**Test.** `TestRevocationEndsOnlyTheForbiddenLists` in `auth`.
