# A rebooted founder served a second cluster

**Found by** `levee-bench verify` in an earlier release, which then excluded it from the fault model. The tester of suspected faults and the consensus tester reproduced it.

**How it showed.** A cluster grew from one voter, as with kubeadm. The founder rebooted with an empty or old directory, and started before the others. It answered linearizable reads with no keys or old ones, and acknowledged writes that were lost.
Two empty founders of five voters did the same without any partition, in 4 of 32 starts.

**Cause.** Only the witness, which a reboot erases, recorded that the cluster had grown. Several founders did not wait for callers at all.

**Fix.** A durable cluster record outside the data directory holds the other voters and the entry at which they last changed. An empty member founds no cluster if its flags lack one of them, and asks them instead.
A member whose log lacks that entry starts no unanimous election. A sole voter's directory from another cluster than the recorded one is refused. Every founder waits for callers.

- The member waits where it used to exit, so it rejoins without a service manager.
- The record is written when a change is applied, before the next entry. Until then the founder commits alone, and losing its disk is the loss of a majority.
- Learners are not recorded: adding and removing thousands of them would sync a second disk each time.
- A copy lies beside the witness, because a container's home directory is lost with it, and the unit of 0.2.0 has none. For those deployments an [unusable default](unusable-state-directory.md) is not fatal; refusing to start would have stopped their upgrade.
- The first version never lowered the recorded entry. A second cluster from an old disk has the same ID and a far higher term, so a founder that rejoined from one would never have started a unanimous election again. Adopting an identity, and the stop of a second cluster, now discard the entry.
- The record does not raise the revision of a new cluster. A cluster of one whose directory was deleted on purpose starts as before.

**Cost.** A new cluster of several members starts one election timeout later. Founding a cluster again with fewer members needs the record deleted. That holds with `--force-new-cluster` too, because a flag left in a unit file would otherwise found the second cluster.

**Tests.** `TestRebootedFounderWaitsForItsGrownCluster`, `TestFoundersWaitForVotersThatTheirFlagsLack`, `TestSeveralFoundersWaitForCallers` and `TestSoleVoterDiskOfAnEarlierClusterIsRefused` in `consensus`.
The `grown-cluster` fault of `levee-bench verify` now cuts the founder off and leaves its flags alone. It reports lost writes on release 0.2.0.
