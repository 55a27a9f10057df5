# An archive of release 0.4.0 was continued by another history

**Found by** the tester of the archive's fixes, by reading.

**How it showed.** A sole member went back to an old disk between the last segment of release 0.4.0 and the start of the new command. `extract` then gave keys of both histories.

**Cause.** That segment has no history ID, so every ID was accepted.

**Fix.** An ID is the time at which its history began. One after the segment's end starts a new chain. This relies on the member's clock not being behind the command's by more than the reboot took.

**Test.** `TestSegmentWithoutAHistoryIDIsNotContinuedByALaterHistory`.
