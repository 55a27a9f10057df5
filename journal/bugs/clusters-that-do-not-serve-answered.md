# A following or fenced cluster answered what nobody had refused

**Found by** the migration, Auth, connectors and leads testers. Release 0.4.0 has it.

**How it showed.** After a switch, the fenced source confirmed the deletion of users who still wrote to the target, and gave backups without the later writes. A standby confirmed a tenant that the cutover deleted. Its `MemberList` left clients with `AutoSyncInterval` only its own endpoints.

**Cause.** The API had a list of refused methods, and checked it only when a call arrived. Apply exempted changes of users from the fence, and changes of tenants from following.

**Fix.** `phaseGuard` has a list of allowed methods, and checks it again before the first response. From format 5, apply rejects both kinds of change.

**Cost.** On such a cluster, `etcdctl member list` needs `--consistency s`, `--cluster` fails, and users cannot be listed. A target's tenants cannot be set while it follows. A fenced cluster's backup needs `--allow-stale`, and its archive can lack the last moment before the fence.

**Tests.** `TestEveryMethodAndRouteInEveryPhase` and `TestFenceBeforeAnExportRejectsChangesOfUsers` in `follow`; `TestApplyRejectsChangesThatAMigrationWouldLose` in `apply`.
