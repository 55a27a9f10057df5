# `extract` had the values of its last log segment twice

**Found by** `TestExtractNeedsNoSpaceForTheHistoryOfAKey`, which failed in 9 of 120 runs with four copies on four cores.

**How it showed.** ENOSPC on a disk of four times the live data. The error named Pebble's `*.log`, which is empty: the write of the output failed first, and the 11 bytes that closing the store writes replaced that error. On a large disk, the same archive gave a file of 17 MiB for 1 MiB of live data.

**Cause.** A store and a backup keep the log segment of the applied entry, although its values are also in the value store. If the last entry of the replay was in a segment with values, the temporary store and the output each had those twice. Timing only decided whether the archive had a change after its snapshot, whose entry started a new segment. A given archive failed always or never.

**Fix.** The replay ends with an entry without values in a new segment, so all earlier segments can be deleted before the output is written. The test then passed in 180 of 180 runs, and so did the archives that had failed.

**Cost.** One small file and a few syncs for each `extract`.

**Test.** `TestExtractedFileHasOneCopyOfEachValue`.
