# A cut-off member honored a deleted user without a time limit

**Found by** the tester of Auth.

**How it showed.** 20 s after its deletion, a user still read keys from a member that was cut off.

**Cause.** Serializable reads and new watches used the member's own permissions, however old.

**Fix.** With Auth on, a member confirms its state with a linearizable read in each election timeout. After 10 without success it refuses such reads. The role `root` is exempt, because it may take a stale backup anyway.

**Cost.** With Auth on and no quorum, serializable reads of other users stop after 10 s, or at once after a restart. etcd continues them.

**Test.** `TestCutOffMemberStopsHonoringThePermissionsOfUsers` in `auth`.
