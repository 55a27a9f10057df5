# `--bump-revision` made a later restore reuse revisions

- **Found by** the tester of the operator's tools.
- **Symptom.** A backup of a recently recovered cluster was restored twice with `--bump-revision 1000000000 --mark-compacted`. Both clusters started at the same revision, and a resumed watch got 5 of 15 Puts, without an error.
- **Cause.** The first recovery had raised the revision to the clock. The bump put it ahead of the clock, so the first leader added the constant 2³² instead. It was the minimum step that [the design](../revision-bump.md) had rejected.
- **Fix.** Without `--keep-revisions`, the bump is not added to a revision between 10¹⁵ and the clock, and the command says so. The first leader raises and compacts it anyway. The `restoreID` covers the bump that was added, so members that disagree on it refuse each other.
- **Failed attempt.** The first fix also omitted the bump for a file that is ahead of the clock. The tester of that fix showed that two restores with different bumps then started at the same revision.
- **Rejected.** Comparing the sum with the clock: members restore at different times, and would disagree. Adding the bump to the leader's clock: a later recovery without the flag would go back. Refusing the flag: etcd's documented command would fail during an incident.
- **Cost.** Such a cluster can start below the file's revision plus N. If an earlier cluster was ahead of the clock, as after `--keep-revisions` with a bump or after this bug, and the file is not, a larger bump now needs `--keep-revisions` too.
  If the clock passes the file's revision between the restores of two members, they refuse each other until the first is restored again.
- **Replaced.** Both costs were bugs. The [first leader now decides](../revision-bump.md#planned-migrations), and no flag puts a revision ahead of the clock.
- **Tests.** `TestRepeatedRestoreWithBumpFlagsReusesNoRevision`, `TestRestoreOfRevisionAboveClockReusesNoRevision`.
