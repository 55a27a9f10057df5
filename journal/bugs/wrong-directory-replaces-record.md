# After one start with a wrong directory, a sole voter refused its own

**Found by** a reading of the [cluster record's](founder-after-reboot.md) code. No release had it.

**How it showed.** A sole voter was started by mistake with its directory of an earlier cluster of three, and served nothing. With the right directory, it then exited because it "last ran" in that cluster.
The tester of the split-brain fixes found the reverse: a founder that was restored alone by mistake never served, but forgot its other voters, and later founded a second cluster.

**Cause.** Every start replaced the record.

**Fix.** A directory of another cluster replaces the record only once its cluster state advances. The member's admission, or the founding of a restored cluster, does that before it serves.

**Cost.** Before format 3 an admission changes no cluster state, so such a record is replaced at the next membership change or upgrade.

**Tests.** `TestMistakenStartInAnotherClustersDirectoryKeepsTheRecord` and `TestRestoredDirectoryReplacesTheRecordOnlyOnceItsClusterIsFounded` in `consensus`.
