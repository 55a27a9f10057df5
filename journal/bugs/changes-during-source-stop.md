# Changes during the stop command were lost

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A fenced etcd acknowledged the deletion of a user, or writes after `alarm disarm`, or in etcd 3.5 a deletion after a `NOSPACE` alarm. The cutover succeeded without them.

**Cause.** Nothing was checked after the last comparison.

**Fix.** The cutover watches every member and polls the auth revision and the fence until the source has stopped. A change kills the stop command and aborts. A running `levee migrate` does the same for a cutover that was killed.

After SIGTERM, etcd refuses new calls but answers those that have begun. The cutover therefore opens 64 `AuthStatus` calls on each member beforehand, and sends their requests only while the member drains. If all members drain together, these checks follow the last change. Without such a check, the cutover does not promote if etcd has ever had a user or a role. The operator starts etcd and repeats it, or runs `promote`.

**Cost.** Three calls to the source every 20 ms during the stop, and 64 idle calls for each endpoint. Such an etcd must get [a stop that allows a final check](final-check-beside-other-listeners.md), or the cutover needs `--assume-unchanged-users`; otherwise writes pause until the operator acts.

**What remains.** The first user or role of an etcd, just before SIGKILL, or before a stop of one member after another costs etcd its quorum. The refusal would cover it too, but would then stall every such cutover of a cluster that uses no Auth; nothing can be enforced with that one change. etcd acknowledges it without a message to any other client, and nothing answers afterwards. Only prevention or etcd's disks could help, and its source (3.7.4) offers no prevention that an abort can undo:

| Idea | Why it fails |
|---|---|
| An alarm | The appliers for `CORRUPT` and `NOSPACE` override no method of Auth |
| The Raft index of `Status` | It must be polled too, and each write that the fence rejects raises it |
| A new password for root | A certificate still names root, a cluster without Auth has no such lock, and a killed cutover locks the operator out |
| Adding and removing members until the quorum is lost | Only `--force-new-cluster` undoes it |
| The Raft term, or the auth revision after the stop | Only a member that runs reports them |
| Reading the members' logs | The command has no access to their machines |

**Tests.** `TestChangeOfAFencedEtcdEndsTheCutover`, `TestChangeOfUsersJustBeforeAGracefulStopIsNotLost` and `TestChangeOfTheCutoversPasswordJustBeforeAGracefulStopIsNotLost` in `test/migration`; `TestDisarmedFenceEndsTheStop` in `follow`. `TestChangeOfUsersJustBeforeTheStopIsNotLost` has the refusal, and `TestFirstRoleJustBeforeTheStopIsNotLost` shows what remains.
