# A resumed `levee backup` replaced the head of its successor

**Found by** the tester of the archive's fixes, by reading. Until the successor's next head, `--time` was refused for times that the archive had.

**Cause.** After a pause, the command renewed its old head before any segment showed it the other writer.

**Fix.** Once its own head is overdue, it first reads the stored one, and exits if that names a later segment.

**Rejected.** Exiting for any foreign head can end both commands, if the resumed one has just stored a segment.

**Cost.** One read at each start and after each delay. A pause between that check and the upload still has the old effect.

**Test.** `TestResumedCommandKeepsTheHeadOfItsSuccessor`.

**Without the fix.** Without the read of an overdue head, the test fails, because the command gets no error.
