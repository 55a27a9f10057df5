# One voter of an abandoned cluster stopped a healthy one

**Found by** the tester of the split-brain fixes. No release had it.

**How it showed.** A cluster was founded on the machines of an earlier one. One member later started with its former directory. The other two exited as a second cluster and refused to start, even with another token.

**Cause.** The [stop of a second cluster](grown-second-cluster.md) took one call for proof that the older cluster runs, and an unknown token for the same one.

**Fix.** The caller must have a leader, or a majority of its cluster's voters must call at about the same time. A caller that has the name and peer URLs of one of the called cluster's voters is that voter with a wrong directory, and does not count.
The same token must be shown by a hash, or by the founder's ID, which also works for a cluster of release 0.2.0.

- Requiring a leader alone was rejected. After a power loss the real voters elect none without the founder, whose second cluster would then serve for good.
- Trusting the caller's own cluster record was rejected. A forgotten machine's record names the abandoned cluster.

**Cost.** A minority of the real cluster stops only a sole voter with the same founding flags, as in release 0.2.0. In a cluster of two, the other voter is a minority. See [the fault model](../fault-model.md).

**Tests.** `TestVoterWithTheDirectoryOfAnAbandonedClusterStopsOnlyItself` in `consensus`; `TestOnlyARunningMajorityWithTheSameTokenConfirmsASecondCluster` in `protocol`.
