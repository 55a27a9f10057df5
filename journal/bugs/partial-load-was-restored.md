# A backup of a half-loaded standby could be restored

**Found by** the backup tester.

**How it showed.** By reading: `levee backup` of release 0.4.0 stores a snapshot of a standby during its reload, whose restore has a state that the source never had. Later members refuse to send one, but the existing files were still accepted.

**Cause.** A restore discarded the backup's follow status without reading it.

**Fix.** The verification that all readers of a backup share reports one in the phase *loading* as damaged. `levee backup extract` still starts from one, and succeeds if the later segments reach a revision that the source had.

**Cost.** Its earlier revisions are refused too, because the file does not say at which revision the load began.

**Test.** `TestBackupOfAPartialLoadIsRefused` in `test/migration`.
