# The record of a former peer URL hid a later cluster

- **Found by** the tester of the operator's tools, with random sequences of procedures.
- **Symptom.** A voter moved to another peer URL, was restored there alone, and moved back. It refused its only copy of the data. In the reverse case, found by reading, an empty founder at its former URL served a second cluster.
- **Cause.** A record under another URL counted only if it named the cluster of the member's own record, because it might be another container's.
- **Fix.** It also counts if it names the data directory's cluster, or if the directory is empty and it has more voters.
- **Not built.** Comparing only sequence numbers. Another container's record would then displace the member's own.
- **Cost.** An emptied container waits if a stopped one with its name, data path and state directory had more voters, as it does at its first start.
- **Tests.** `TestRestoredSoleVoterReturnsToAFormerPeerURL` and `TestEmptyFounderWaitsAtAFormerPeerURLForItsRestoredCluster`.
