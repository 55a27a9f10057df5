# A backup that started before `levee migrate` kept TTLs of 60 s

**Found by** the tester of the operator's tools.

**Cause.** It read provisional TTLs again only if the cluster had been a standby when it connected.

**Fix.** Each read of the revision also notices that the cluster has become one.

**Test.** `TestArchiveThatPrecedesTheMigrationReplacesAProvisionalTTL`.
