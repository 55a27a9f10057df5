# An archive mixed two histories, or refused a restored cluster

**Found by** the backup tester.

**How it showed.** A sole member rebooted with an old copy of its disk. `extract` then gave keys of both histories, with a healthy age. After a restore to an earlier revision with `--keep-revisions`, the command exited with "the archive belongs to another cluster".

**Cause.** It recognized a history by the cluster ID and the revision alone. The second cluster skips the later revisions only at its first write.

**Fix.** Segments record the history ID, and another one starts a chain. A cluster below the archive's revision is accepted if it has skipped that revision. A chain can now start below its predecessor's end, so `extract --revision` tries the predecessor too.

**The first fix caused four bugs,** which its tester found. Another history skipped the check for a running writer, so a disk's clone took the archive over. A new chain dropped the idle time before it, and `--revision` silently chose the newer of two histories; it now refuses. A restart before the chain's snapshot compared the old chain's revision. And only one earlier chain was tried.

**Cost.** Each reboot of a single-member cluster causes a snapshot and a short gap. Two optional fields. After a rollback, only `--time` selects the revisions that both histories have.

**Tests.** `TestTimeSelectsOneOfTwoHistories`, `TestCommandOfAnotherHistoryLeavesAnArchiveInUse`, `TestRolledBackMemberStartsAChain`, `TestArchiveContinuesAfterARestoreThatKeepsItsRevisions`.
