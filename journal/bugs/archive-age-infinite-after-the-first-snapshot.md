# The age of an archive was infinite after its first snapshot

- **Found by** a rerun of the backup tester's scripts.
- **Symptom.** `levee_backup_age_seconds` stayed at +Inf until the next upload, and for good if the cluster was lost before the first reads of leases, users and tenants.
- **Cause.** Only those reads and the marks of a later upload advanced the head. The snapshot, which has all of that state, did not.
- **Fix.** The first snapshot ends the open segment, and gives the head the start time of the session. For a standby, it is at most the time until which that had its source's writes.
- **Rejected.** The start of the download is too late: a segment after the snapshot can have tenants or leases from an earlier read, which replace the snapshot's.
- **Cost.** One read for each snapshot, and one more upload for each archive.
- **Test.** `TestAgeIsFiniteFromTheFirstSnapshotOn`.
