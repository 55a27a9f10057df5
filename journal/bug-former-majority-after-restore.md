# A restored cluster and its predecessor served side by side

**Found by** a reading of the fault model, which excluded the case without need.

**How it showed.** One of three voters was restored as a cluster of one. The other two started later, or had never stopped. They dialed the restored member and were refused, and both clusters acknowledged writes at the clients' usual endpoints.

**Cause.** A restored cluster did not know which cluster it replaces. Stopping every caller was rejected earlier, because a mistaken restore of one member must not stop a healthy majority.

**Fix, for a predecessor that still runs.** Restored members wait one election timeout for callers. They found no cluster while one calls that has a leader, and a voter with their name and peer URLs. They exit as members with a foreign directory do.
The name comes from the flags, because a restore without `--name` stores the default.

**Failed attempt, for one that starts later.** The restored cluster refused an older cluster's voters as `replaced`, which stopped them as after `--force-new-cluster` (commit 3cc7828). It spared a cluster that had a leader.
The tester of the split-brain fixes restored one member by mistake while the others were paused for 2 s. Their next outage ended them for good, and only the old backup served.
Sparing them for the life of the restored process (commit 6b96547) only moved that to its restart. The rule was taken out, because it harmed the cluster with the newest data.

So this part is open. What is left to try: the restored cluster stores that it has seen its predecessor run, and former voters only withhold their votes while it answers, instead of exiting.

**Cost.** A restored cluster of several members starts one election timeout later. Members of release 0.2.0 do not list their voters, and so do not hold it back.

**Tests.** `TestRestoredMinorityDoesNotServeBesideItsRunningCluster` in `consensus`, and `TestRestoredMemberRecognizesItsPredecessorBeforeItPublishesItsName` in `protocol`.
`TestFormerMajorityStopsWhenItReachesTheRestoredCluster` is the expected failure.
