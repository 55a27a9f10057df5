# A stopped member was taken for another cluster after 4,096 removals

**Found by** the tester of the split-brain fixes. No release had it.

**How it showed.** Learners were added and removed 4,100 times while a member was stopped. It was then refused, and a sole voter that it called exited as a second cluster.

**Cause.** The cluster state [forgets old removals](many-removals.md), but the handshake still took every unknown ID in an older member list for another history.

**Fix.** An unknown ID shows nothing once the list of removals is at its limit. The same holds for the ID of a caller of release 0.1.0.

**Cost.** Such a cluster recognizes another history only by its committed entries.

**Tests.** `TestForgottenRemovalIsNoHistoryConflict` in `protocol`.
