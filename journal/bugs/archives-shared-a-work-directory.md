# The archives of two S3 servers shared a work directory

**Found by** the backup tester, by reading.

**How it showed.** With one `--archive` and `--work-dir`, but two values of `$AWS_ENDPOINT_URL`, the second command failed with "another `levee backup` writes to the archive".

**Cause.** The directory's name depended only on `--s3-endpoint`.

**Fix.** It includes the endpoint from the environment.

**Cost.** With such a variable, the directory that a killed command of release 0.4.0 has left is not deleted.

**Test.** `TestArchivesOfDifferentServersHaveDifferentWorkDirectories`.
