# A restored cluster and its predecessor served side by side

**Found by** a reading of the fault model, which excluded the case without need.

**How it showed.** One of three voters was restored as a cluster of one. The other two started later, or had never stopped. They dialed the restored member and were refused, and both clusters acknowledged writes at the clients' usual endpoints.

**Cause.** A restored cluster did not know which cluster it replaces. Stopping every caller was rejected earlier, because a mistaken restore of one member must not stop a healthy majority.

**Fix.** The order of events separates the two cases. A caller belongs to the predecessor if its cluster is older, and has a voter with the restored member's name and peer URLs.

- Restored members wait one election timeout for callers. They found no cluster while a predecessor with a leader calls, and exit as members with a foreign directory do.
- Once the restored cluster has a leader, it refuses the predecessor's starting voters as `replaced`, which stops them as after `--force-new-cluster`.
- It does not once it has seen a process of the predecessor that has a leader and has run for 5 election timeouts. That cluster may have been cut off from a mistaken restore; see [the fault model](fault-model.md).
  The first version spared every caller with a leader. But two voters that start together can elect one before their first dial is answered.
  The second spared it only while it kept a leader. The tester of the split-brain fixes then ended a healthy majority with an outage of 8 s, and passed the first check with a restore that lacked `--name`.
  The exemption now lasts as long as the restored member's process, and the name comes from its flags.

Taking the replaced cluster's ID from the backup or the cluster record was rejected. The backup may be of an earlier cluster, and a new machine has no record.

**Cost.** A restored cluster of several members starts one election timeout later. Former voters that start beside a trial restore under a voter's name and URL need `--force-new-cluster`.
The cluster state has a founding time, and the handshake one more flag. Members of release 0.2.0 do not list their voters, and are only refused.

**Tests.** `TestFormerMajorityStopsWhenItReachesTheRestoredCluster` and `TestRestoredMinorityDoesNotServeBesideItsRunningCluster` in `consensus`;
`TestRestoredClusterStopsNoPredecessorThatHasRunBesideIt` and `TestRestoredMemberRecognizesItsPredecessorBeforeItPublishesItsName` in `protocol`.
