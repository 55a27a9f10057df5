# A running Mirror continued another history

**Found by** the connector tester.

**How it showed.** A single member rebooted with an older copy of its directory. A new `Mirror` noticed that, but a running one resumed its watch, and committed contents that the cluster never had.

**Cause.** A watch compared only the cluster ID. The history ID is stated only by a list.

**Fix.** Each watch reads the history ID and the revision after its stream is open, so the read cannot reach an earlier process than the watch. A check before the opening would leave that gap.
The tester of the access fixes found that a list in pages, which states no history ID, still skipped the check. A `Mirror` now reads the ID before the first page.

**Cost.** One linearizable read of one key for each watch. A `ResumePosition` has no history ID, so it adopts the first that it sees.

**Test.** `TestRunningMirrorListsAgainAfterARollback`.
