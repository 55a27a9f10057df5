# A watch from a restored revision skipped its deletions

**Found by** the backup tester.

**How it showed.** After `restore --revision N --keep-revisions`, a watch from N got the Put of a Txn without its Delete, and no error.

**Cause.** The restore imported only the live keys, and compacted at N, from which a watch may still start.

**Fix.** It imports the live keys from before N, and then every event of N. `extract` already kept them. The cost is one more read of that revision.

**Test.** `TestWatchFromTheRestoredRevisionHasAllItsEvents`.
