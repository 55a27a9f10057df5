# Two branches of a founder could pass for one history

**Found by** a reading of [the design](../second-cluster.md#the-founder), which accepted a probability of 2⁻²⁰ per term.

**How it showed.** With the random skip of terms set to zero in the simulation, a second cluster from an old disk rebooted and was accepted by the first.

**Cause.** Equal indexes and terms named different entries.

**Fix.** From format 3, each unverified self-election raises the branch time. A peer whose cluster state is not newer than this member's, but has a later branch time, has another history.

**Cost.** None. It relies on a clock that has not gone back; otherwise only the skip separates the branches.

**Test.** `TestBranchWithTheSameTermsIsAHistoryConflict` in `protocol`.
