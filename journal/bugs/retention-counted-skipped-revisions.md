# Retention by revision count dropped all history after a cutover or restore

**Found by** the migration tester, and the tester of leads. Release 0.4.0 has it.

**How it showed.** With a retention of 1,000 revisions, the first automatic compaction left one of 21 writes readable.

**Cause.** The skip to the clock counted as revisions.

**Fix.** The schedule subtracts the revision gaps.

**Cost.** None.

**Tests.** `TestRevisionRetentionDoesNotCountSkippedRevisions` in `autocompaction`.
