# An upgrade kept replaced data as `corrupt-N`

**Found by** the tester of the [storage fixes](deleted-quarantine.md), by reading. No release had the bug.

**Symptom.** Release 0.4.0 was killed just after it had installed a snapshot. The upgraded member renamed the replaced generation to `corrupt-1`, which kept its disk space until the next corruption.

**Cause.** Earlier releases do not write the marker `replacement`.

**Fix.** A start also removes the direct predecessor of a generation that has the marker `unconfirmed`, which releases from 0.3.0 on write into every received snapshot.

**Cost.** A generation that an operator puts back is deleted if it has that number, while the snapshot is unconfirmed. A quarantine does not get that number, because an empty generation follows it.
A kill of an earlier release during a discard or a restore still leaves a `corrupt-N`, which an operator can delete.

**Test.** `TestOpenRemovesTheGenerationThatASnapshotOfAnEarlierReleaseHasReplaced` in `datadir`.
