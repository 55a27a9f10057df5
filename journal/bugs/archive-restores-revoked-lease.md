# A lease that was revoked while `levee backup` restarted came back

**Found by** the backup tester.

**Cause.** A command removed only the leases that it had recorded itself, and each starts with an empty table.

**Fix.** The segment in which the first listing ends says from which segment on every existing lease is recorded. `extract` removes the others.

**Rejected.** A new kind of change would make release 0.4.0 refuse the archive, and filling the table from the archive needs the whole snapshot.

**Cost.** `extract` holds a map of all leases. One optional field.

**Test.** `TestLeaseThatEndsBetweenTwoCommandsIsNotRestored`.
