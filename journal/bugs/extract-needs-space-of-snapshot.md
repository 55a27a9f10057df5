# `extract` needed far more than four times its output

**Found by** the backup tester.

**How it showed.** An output of 20 MiB failed in 160 MiB, because its snapshot had 300 MiB of history. After a large deletion, 339 kB needed 874 MB.

**Cause.** `extract` downloaded the snapshot and unpacked it, before it compacted.

**Fix.** If that does not fit, it reads the store inside the archive by ranges. A first pass over the segments finds the last event of each changed key, so only the versions of the output are written.

**Rejected.** Unpacking during the download would only halve the need. Using the new path always would make every restore sort all keys and read each segment twice.

**Cost.** Only on a small disk: that time, and about four reads of the snapshot. The table of changed keys has an eighth of the memory budget, and further keys take space as before.

**Tests.** `TestExtractNeedsSpaceInProportionToItsOutput`, `TestExtractWithoutASnapshotCopyKeepsLeasesAndUsers`, and a fifth of the revisions of `TestRandomRevisionsEqualReads`.
