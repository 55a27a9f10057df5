# The index could not shrink on a full disk

**Found by** the testers of storage and of the operator's tools.

**Symptom.** With small objects, deleting a tenth and compacting made the index grow, and the alarm stayed. `Defragment` raised the alarm if the index was larger than the free space.

**Cause.** The index was compacted in one piece, and Pebble frees a compaction's inputs only at its end. The recovery therefore skipped that step for all but tiny indexes, and `Defragment` did not.
Reclamation made it worse: deleting a row writes its key once more.

**Fix.** Every manual compaction runs in key ranges of a quarter of the working space. On a nearly full disk, reclamation compacts the index whenever its own writes reach half of the working space.
The recovery remembers what it has completed, so a step that failed or that a backup delayed is repeated.

**Cost.** On a nearly full disk, each compaction rewrites the tables that have changed, and a large one can do so several times.

**Tests.** `TestIndexIsCompactedWithinTheWorkingSpace`, `TestDocumentedRecoveryFreesAnyFullDisk`.
