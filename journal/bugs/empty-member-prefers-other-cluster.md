# An empty member preferred another cluster to its own

**Found by** the tester of the operator's tools.

**How it showed.** A removed member's machine ran a restored backup as its own cluster. A voter whose `--initial-cluster` still listed that address lost its disk, and did not rejoin.

**Cause.** It chose the answer with the highest index, even across clusters.

**Fix.** It takes the newest answer of each cluster, and prefers a cluster that lists it. Preferring any answer that lists it would [adopt a removed ID](adopted-removed-id.md).

**Cost.** None.

**Test.** `TestEmptyMemberIgnoresAnotherClusterAtAnInitialMembersURL` in `protocol`.
