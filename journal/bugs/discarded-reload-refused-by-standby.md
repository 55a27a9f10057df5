# A standby refused a source that had discarded a reload

**Found by** the recovery tester's load, when it was run again.

**Cause.** A reload requires a higher `version` of each rewritten key. `--discard-reload` writes a key again with its earlier one.

**Fix.** A version that differs only in its `mod_revision` may follow too.

**Cost.** A source that went back and repeated the same Put later is no longer detected by that key, which loses nothing itself.

**Test.** `TestSecondStandbyFollowsAStandbyThatHasDiscardedItsReload`.
