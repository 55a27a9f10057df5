# A member served an empty store after a failed restore

**Found by** the tester of the operator's tools.

**How it showed.** An import from etcd was refused, and the member was then started with the default data directory. It served revision 1 beside etcd's data, and acknowledged writes.

**Cause.** The restore left an empty data directory. That satisfied the check for etcd's default directory, and equals a first start.

**Fix.** A restore first writes the identity of a member that may join a cluster, but not found one. Another restore accepts that directory. Changing only the check for etcd's directory would have left the same fault with an explicit `--data-dir`.

**Cost.** To start empty after a failed restore, the operator must delete the directory.

**Test.** `TestMemberFoundsNoClusterAfterAFailedRestore` in `storage/snapshot`.
