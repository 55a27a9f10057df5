# A later revoke removes a live lease from a restore of a 0.4.0 archive

**Found by** the tester of the last fixes of archives.

**Symptom.** A session had released its lock, lived at the restored revision, and was revoked 15 or 30 s later. `extract` omitted its lease, and that of 0.4.0 kept it. No key is lost.

**Cause.** The rule that restores all of a revoke or none. An archive of 0.4.0 has no listings, and no revision for the removal of a lease. So any removal in the next 128 segments may belong to the deletion of the lease's last key.

**Open.** A bound of a few seconds was rejected by reading: the listings of 0.4.0 can be a minute apart, or an outage of the command. It would bring back a renewable lease without its lock key, and so two holders, which is worse.

**Cost.** Such a client must open a new session after the restore. Archives of 0.5.0 are not affected.

**Test.** `TestLaterRevokeInAnArchiveOfRelease040EndsNoLease`, an expected failure.
