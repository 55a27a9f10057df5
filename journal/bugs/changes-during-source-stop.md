# Changes during the stop command were lost

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A fenced etcd acknowledged the deletion of a user, or writes after `alarm disarm`, or in etcd 3.5 a deletion after a `NOSPACE` alarm. The cutover succeeded without them.

**Cause.** Nothing was checked after the last comparison.

**Fix.** The cutover watches every member and polls the auth revision and the fence until the source has stopped. A change kills the stop command and aborts. A running `levee migrate` does the same for a cutover that was killed.

After SIGTERM, etcd refuses new calls but answers those that have begun. The cutover therefore opens 64 `AuthStatus` calls on each member beforehand, and sends their requests only while the member drains. If all members drain together, these checks follow the last change. Without such a check, the cutover and `promote` say that a change can be missing.

**Cost.** Three calls to the source every 20 ms during the stop, and 64 idle calls for each endpoint.

**What remains.** A change just before SIGKILL, or before a stop of one member after another costs etcd its quorum. etcd acknowledges it without a message to any other client, and nothing answers afterwards. Only prevention or etcd's disks could help, and its source (3.7.4) offers no prevention that an abort can undo:

| Idea | Why it fails |
|---|---|
| An alarm | The appliers for `CORRUPT` and `NOSPACE` override no method of Auth |
| The Raft index of `Status` | It must be polled too, and each write that the fence rejects raises it |
| A new password for root | A certificate still names root, a cluster without Auth has no such lock, and a killed cutover locks the operator out |
| Adding and removing members until the quorum is lost | Only `--force-new-cluster` undoes it |
| Reading the members' logs | The command has no access to their machines |

**Tests.** `TestChangeOfAFencedEtcdEndsTheCutover`, `TestChangeOfUsersJustBeforeAGracefulStopIsNotLost` and `TestChangeOfTheCutoversPasswordJustBeforeAGracefulStopIsNotLost` in `test/migration`; `TestDisarmedFenceEndsTheStop` in `follow`. `TestChangeOfUsersJustBeforeTheStopIsNotLost` shows what remains.
