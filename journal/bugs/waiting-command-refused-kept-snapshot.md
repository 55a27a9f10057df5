# A waiting command refused to finish a reload

**Found by** a review of the check for a source that went back.

**How it showed.** A `levee migrate` that took over an interrupted reload said that the source had gone back, if the reload replaced a key. With the source lost, the standby could not be promoted until the command was restarted.

**Cause.** A kept snapshot was recognized by a command without a source. One that had waited had a source, and compared the target's record with a history that it had never read.

**Fix.** A kept snapshot is recognized by a session without a feed.

**Cost.** None. As for a restarted command, the kept snapshot's history is not checked again.

**Test.** `TestWaitingFollowerFinishesTheReloadOfAnotherCommand` in `follow`.
