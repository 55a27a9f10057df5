# A member with another cluster's token received all data

**Found by** the tester of suspected faults.

**How it showed.** An empty process with `--initial-cluster-state new` and the token `staging` took the place of a stopped voter of `production`, and served its data.

**Cause.** The token was only part of the hash of all founding flags. A member whose `--initial-cluster` has been updated must rejoin, so that hash was not compared.

**Fix.** The cluster state has a hash of the token alone. Under `new`, a member with another token waits and says why. The leader stores the hash at the founding or at the upgrade to format 3, but only if a founder's node ID proves that its own flag has the cluster's token:
`etcdctl member add` prints no token, so later members often have the default. For the same reason `existing` is not checked. This guards against mistakes; only peer certificates keep an attacker out.

**Cost.** Format 3: one field. An added member that starts with `new` needs the token. A cluster that has no founder with its first peer URLs at the upgrade gets no hash.

**Test.** `TestEmptyMemberWithAnotherTokenDoesNotJoin` in `consensus`.
