# The archive of a standby kept provisional TTLs

**Found by** the backup tester. Release 0.4.0 has it.

**How it showed.** About 30% of leases of a day were restored with 60 s.

**Cause.** A standby gives a new lease 60 s until it has read the TTL, and `levee backup` read each TTL once.

**Fix.** On a standby, it reads every TTL of 60 s again in each fourth listing.

**Cost.** Leases that really have 60 s are read repeatedly.

**Test.** `TestArchiveOfAStandbyReplacesAProvisionalTTL` in `backup`.
