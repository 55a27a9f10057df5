# A reload that ended without its source kept the earlier tenants

**Found by** the operations tester, by reading.

**How it showed.** The promoted standby had the snapshot's keys, and lacked the tenants that were created before it.

**Cause.** The snapshot is converted to etcd's format, which has no tenants. Only the refresh after the load copied them.

**Fix.** The command reads them before the download, and sends them with the users, before the load begins. It costs one call.

**Test.** `TestReloadThatEndsWithoutItsSourceHasItsTenants` in `follow`.
