# `extract` on a small disk read a bucket's snapshot dozens of times

**Found by** the recovery tester. The [fix for its disk space](extract-needs-space-of-snapshot.md) caused it.

**How it showed.** For 222 MB of keys in random order, it had read the snapshot about 40 times after 30 s, and was not done.

**Cause.** It read all values in key order, twice. Those in the log are in write order, so nearly each one was a request for 512 KiB.

**Fix.** It reads the values of the value store in key order, and then those of the log by position. It skips the separate verification of values, because the import verifies each one that it reads. The cache has more and smaller blocks, so that each run of the value store has one.

**Cost.** A sixteenth of the memory budget, and one pass over the snapshot's log for each time that its versions fill that. A missing value that the output does not need is no longer an error on this path.

**Test.** `TestExtractWithoutACopyReadsTheSnapshotAboutFourTimes`.
