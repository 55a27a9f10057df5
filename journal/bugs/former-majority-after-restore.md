# A restored cluster and its predecessor served side by side

**Found by** a reading of the fault model, which excluded the case without need.

**How it showed.** One of three voters was restored as a cluster of one. The other two started later, or had never stopped. They dialed the restored member and were refused, and both clusters acknowledged writes at the clients' usual endpoints.

**Cause.** A restored cluster did not know which cluster it replaces. Stopping every caller was rejected earlier, because a mistaken restore of one member must not stop a healthy majority.

**Fix, for a predecessor that still runs.** Restored members wait one election timeout for callers. They found no cluster while one calls that has a leader, and dials a voter with their peer URL, or their name and token. They exit as members with a foreign directory do.
These come from the flags, because a restore without them stores the defaults. The first version needed the stored name and URL to match. The tester of the split-brain fixes got past it with the default name, and the tester of the operator's tools with the default URL.
Matching every caller was rejected: a stale DNS record of an unrelated cluster can lead to a restored member.

**Failed attempt, for one that starts later.** The restored cluster refused an older cluster's voters as `replaced`, which stopped them as after `--force-new-cluster` (commit 3cc7828). It spared a cluster that had a leader.
The tester of the split-brain fixes restored one member by mistake while the others were paused for 2 s. Their next outage ended them for good, and only the old backup served.
Sparing them for the life of the restored process (commit 6b96547) only moved that to its restart. The rule was taken out, because it harmed the cluster with the newest data.

**Fix, for one that starts or resumes later.** A cluster with data of its own is only suspended: it keeps replicating, and refuses its clients. The restored member decides in the handshake.

- A restored cluster without a write yields to a predecessor with a leader, and stops for good once a majority has called. It holds only the backup. One caller merely suspends it, because a lone member that resumes still believes in its leader.
  Its log shows whether it has had a write, so nothing more is stored. A deleted log counts as a write.
- Otherwise it suspends the caller. The follower's status carries that to its leader, because a majority may not reach the restored member itself.
- The suspension has no timeout. With one, each restart of the restored member would let the former members acknowledge writes. It is not stored either, so a restart undoes a mistake without a file to delete.
- Dropping all Raft messages instead was rejected. A member that has missed a removal may find a trial restore at the removed voter's URL, and must still learn of that removal.
- An empty member that both clusters list prefers the one that is not suspended. Otherwise a restored member that lost its disk could join the former ones, and so end their suspension.
- After a start or a pause, peer messages wait for a handshake with every voter. Without that, a resumed leader committed a queued write before its next dial was answered. This covers `--force-new-cluster` too.

**Defects of that fix,** which its tester found.

- A mistyped `member update` named an unrelated restored cluster. That stopped for good, or suspended the healthy one, which refused the correction. The stop now needs the voter's name or a [related cluster](renamed-restore.md), and `MemberUpdate` is served.
  The first attempt ignored a match of the URL alone. A restore with a new name and token then served beside its predecessor.
- One machine with an image from an abandoned restore suspended the running cluster. A member that is unverified and cannot serve now leaves a caller with a leader alone.
  A caller without one needed [a further rule](image-of-an-abandoned-restore.md).
  That member then exited as one with a foreign directory, although it could be the only link between the clusters. It now waits for its voters (`TestImageOfAnAbandonedRestoreSuspendsNoStartingVoter`).
- A renamed restore that had yielded served its backup during the majority's next outage. With the voter's token, it now yields until its restart (`TestRenamedRestoreKeepsYielding`).
  Another token and that restart needed [a further rule](renamed-restore.md).
- Callers of release 0.1.0 were not recognized, because they send no member list.

**What no rule can prevent.** Until the first handshake, each cluster has the input of a run in which it must serve ([fault model](../fault-model.md)). Both may then have acknowledged writes, and the operator chooses.
Members of earlier releases obey no suspension, so the restored cluster yields to them, [if it recognizes them](unrecognized-predecessor.md).

**Cost.** A restored cluster of several members starts one election timeout later. A mistaken restore that gets a write while the majority is cut off suspends that majority until the operator acts.
A start, or a pause above 0.8 s, costs one more handshake per voter, and up to 0.5 s if one of them hangs. The handshake has three more fields and two more refusals, and the status one more field.

**Tests.** In `consensus`: `TestFormerMajorityStopsWhenItReachesTheRestoredCluster`, `TestRestoredMinorityDoesNotServeBesideItsRunningCluster` and those of `suspension_test.go`.
In `protocol`: those of `precedence_test.go` and `suspension_test.go`. With processes: `TestFormerMembersThatResumeAfterARestoreRefuseTheirClients`.

**Superseded.** [Explicit replacement](../explicit-replacement.md) has replaced these rules and their tests.
