# A former member stopped the upgraded survivor of a forced recovery

**Found by** the tester of the operator's tools.

**How it showed.** A cluster was forced under release 0.1.0, and upgraded while it had one voter. A former member then started with its data. The survivor exited as a second cluster, and refused to start again.

**Cause.** Release 0.1.0 did not store which cluster a forced one replaces.

**Fix.** A forced state keeps the hash of the initial members, but drops the others without listing them as removed. So a cluster that has removed nobody, and whose remaining founders do not have that hash, counts as forced.

That does not cover a forced cluster whose survivor was the only initial member. Its cluster state equals that of the same founder after it lost its disk, which must stop.
A cluster that is founded at format 3 now stores its founding time, so only a sole voter without one is in doubt. It stops only for a caller that has a leader or completes a majority. A minority serves nobody, so refusing it is enough.
A running former majority does stop the survivor, because two clusters would serve and nothing shows which is meant. It keeps its data, and `--force-new-cluster` starts it again and stops the others.

**Cost.** A second cluster whose founder has since changed its name, peer URLs or token is refused, but not stopped. One that an older release has founded is not stopped by a minority.

**Tests.** `TestFormerMemberDoesNotStopASurvivorWithoutReplacedClusterIDs` and `TestFormerMemberDoesNotStopASoleFounderWithoutReplacedClusterIDs` in `consensus`.
