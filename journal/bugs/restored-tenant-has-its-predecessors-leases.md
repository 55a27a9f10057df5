# After a restore from an archive, a tenant had the leases of a deleted one of its name

- **Found by** the tester of the operator's tools.
- **Symptom.** After the snapshot, a tenant was created, granted a lease, and was deleted and created again. The source accepted its next grant, and the restore refused it for `--max-leases`.
- **Cause.** A replay gives every tenant that it creates one creation index, so the old rows of owners matched the new tenant.
- **Fix.** When the replay deletes such a tenant, it removes the rows that it has written for it.
- **Cost.** `extract` has one map entry for each archived lease with an owner.
- **Limit.** A tenant that is deleted and created again between two reads, which are a second apart, counts as one tenant.
- **Test.** `TestRecreatedTenantIsRestoredWithoutTheLeasesOfItsPredecessor`.
