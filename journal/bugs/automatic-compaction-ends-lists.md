# Automatic compaction ended keys-only, descending and filtered lists

- **Found by** the watches tester.
- **Symptom.** With a retention of 3 s, such a list failed as compacted after 6 s of steady reading.
- **Cause.** The running lists were taken from the cursors and hints of the block cache, which these lists do not use.
- **Fix.** Every range read registers its revision while it makes progress, and between its pages. A revision that is already compacted no longer hides the others.
- **Cost.** A member remembers up to 2,048 paginated lists.
- **Test.** `TestListsThatBypassTheCacheReportTheirRevision`.
