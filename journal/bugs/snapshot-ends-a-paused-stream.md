# A snapshot ends a stream that is paused inside a large revision

**Found by** the tester of known bugs.

**Symptom.** The paused client passed a held barrier, if its member was needed for the quorum.

**Cause.** The installation waited 2 s for pins, and the sender copied the rest of the revision to disk only after 5 s.

**Fix.** The copy starts as soon as the store drains its pins.

**Cost.** None. A copy that takes longer than the installation waits still ends the stream.

**Test.** `TestImminentSnapshotSpillsABegunRevisionAtOnce`.
