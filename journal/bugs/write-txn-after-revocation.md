# A Txn with a write kept sending its list to a deleted user

**Found by** the tester of earlier leads.

**How it showed.** 75 MiB of a list arrived after the user's deletion, if the Txn had a Put in either branch. A read-only Txn had the opposite defect: it failed when an unrelated permission was revoked.

**Cause.** Only the response of a read-only Txn was guarded, and its guard did not know the keys.

**Fix.** Every Txn that returns a range is guarded with the ranges that it returns. After a write, the error says that the request was applied, and has no status after which a client repeats it.

**Cost.** With Auth on, such a response keeps its ranges reserved. Keeping the whole request was tried first, and left its values unaccounted.

**Test.** `TestRevocationEndsOnlyTheForbiddenLists` in `auth`.
