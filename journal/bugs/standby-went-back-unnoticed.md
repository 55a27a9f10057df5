# A standby that had lost revisions showed no lag

**Found by** the tester of the operator's tools. Release 0.4.0 has it.

**How it showed.** After `--force-new-cluster` on a survivor that was behind, `levee migrate` reported a lag of 0 while the source was idle, and `promote` lost a write.

**Cause.** The session survived, and only the answer to a batch was compared with what the command had sent.

**Fix.** The check of the cluster ID ends the command, with the advice to run it again. If the ID is the same, as after a start from an old copy of the disk, each renewal compares the revision, and a new session copies what is missing.

**Cost.** None.

**Tests.** `TestFollowerNoticesThatTheTargetHasLostRevisions` in `follow`.
