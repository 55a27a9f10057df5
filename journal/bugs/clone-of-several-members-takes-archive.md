# The clone of a cluster of three took over a running archive

**Found by** the tester of the operator's tools.

**Cause.** A copy of all disks keeps the cluster ID and the history ID. Only a command with other IDs checked for a running writer.

**Fix.** Every new command waits until the head is due, for at most a minute with the same IDs, and fails if it has changed. For a clone that wrote while the archive's command was stopped, each session also compares the archive's last write with the cluster, and starts a new chain if they differ.

**Cost.** A restart waits for up to 6 s by default.

**Limit.** The comparison is of one key, and is impossible if its revision is compacted.

**Tests.** `TestSecondCommandOfOneHistoryLeavesAnArchiveInUse`, `TestCloneWithTheSameIDsAndOtherWritesStartsAChain`.
