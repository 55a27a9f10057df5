# A removal left a quorum that needed a hung disk

**Found by** a reading of the quorum check, and reproduced in the simulation.

**How it showed.** One of three voters had a hung disk. `member remove` of a healthy one succeeded, and nothing committed afterwards. So did the promotion of a learner with a hung disk beside a sole voter.

**Cause.** A member counted as active if it answered heartbeats, which needs no disk.

**Fix.** The leader first appends an empty entry. A majority of the remaining voters, or the learner, must store it within 3 election timeouts. Comparing the members' log positions alone would show nothing in an idle cluster.

**Cost.** One more log write for each such change. It is also refused while a needed voter lags that long, and other changes wait behind it meanwhile.

**Test.** `TestMembershipChangeDoesNotRelyOnAStalledDisk` in `protocol`.
