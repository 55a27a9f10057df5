# A copy of a restored directory served a second cluster

**Found by** the tester of the split-brain fixes, by reading.

**How it showed.** One member was restored, its directory was copied before the first start, and the cluster grew. Started from that copy while the others were down, it served the backup as a new cluster.

**Cause.** A restored directory overrides the cluster record, and the copy was equal to a deliberate second restore.

**Fix.** A restore puts a random nonce in the identity, and the record keeps it. A directory with that nonce that lacks a recorded voter waits like any old copy, and rejoins.

**Cost.** One field in each. To go back to the backup on purpose after the cluster has grown, restore it again. Without the record, the copy still counts as a restore, which no caller stops.

**Tests.** `TestCopyOfARestoredDirectoryWaitsForItsGrownCluster` in `consensus`.
