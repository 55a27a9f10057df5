# The removal of a running member leaves the keys of its waiting locks

**Found by** the tester of the core, in the record of a run with member replacements.

**Symptom.** A `Lock` waited on a member that `etcdctl member remove` then removed. The call failed, its key stayed, and nobody got the name until that lease ended. etcd does the same.

**Cause.** The cleanup is a write through that member, and starts when the member stops. The removal has committed by then, so no peer accepts the write.

**Open.** No fix was attempted. The member could end its calls when its own removal enters its log, but the cleanups would still race with that entry's commit.
The manual now says to stop a running member first, which deletes the keys. That costs nothing in the product.

**Test.** `TestCallWhoseMemberIsRemovedLeavesNoKey`, an expected failure.
