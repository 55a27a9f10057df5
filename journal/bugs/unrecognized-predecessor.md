# A restored cluster did not recognize its predecessor

**Found by** a reading of the [suspension after a restore](former-majority-after-restore.md). The last two cases were then shown with processes of release 0.2.0.

**Symptom.** Both clusters answered linearizable reads, although the former members dialed the restored one.

| Cause | Fix |
|---|---|
| The clocks gave the order of the clusters. The restoring machine's was behind the former cluster's founding. | The restore stores the cluster ID that the backup has. That cluster is the older one, whatever the clocks say. |
| The same, with a backup from etcd or a third cluster. | The first start stores the cluster ID from the member's cluster record. That cluster existed before this start, so it is the older one too. |
| A caller of an earlier release names only the ID that it dials. A restored member has another after a change of the token, or if the voter was no founder. | Any such caller from the backup's cluster counts. |
| An earlier release had restored the cluster, and stored no time. | It yields to a caller with a leader whose cluster has no time either. |

In the last case, either cluster may be the leftover: the restore has overwritten the backup's cluster ID. Suspending the caller would let one forgotten directory stop its successor until a restart.
Yielding ends by itself when the caller stops.

**Cost.** One field in the cluster state of format 3, one in the identity and one in the handshake. In the last two cases it is the former cluster that serves, as a member of an earlier release always does, and the restored one waits until the operator stops it.
Such a caller does not say whether its target votes, so a learner's mistyped URL suspends a restore of that cluster's backup until it is corrected. The roles in the backup cannot replace that: a voter that was added or promoted since would be missed, and both clusters would serve.

**Open.** Both clusters still serve if the backup is from etcd or a third cluster, the clock was behind, and the member had no record of the former cluster, as on a new machine or after a second restore.
The handshake then equals that of a later cluster which dials a forgotten member, so the caller cannot be suspended.
Nor can the restored cluster yield: a later, unrelated cluster with a mistyped URL would suspend it although it has writes.

**What this release cannot fix.** A caller of an earlier release that dials another ID, and whose cluster did not write the backup, sends no name, URL or token of its target.
It equals an unrelated cluster with a stale DNS record, beside which the restored one must serve.

**Tests.** `TestRestoreStoresTheClusterIDOfItsBackup`, `TestPrecedenceBetweenARestoredClusterAndItsPredecessor` and `TestRestoreOfAnotherClustersBackupWithAnEarlierClockSuspendsOneCluster`.
`TestRestoreWithAnEarlierClockAndNoClusterRecordSuspendsOneCluster` is expected to fail.
`TestRestoreWithAnotherTokenRecognizesAnEarlierRelease` and `TestEarlierReleasesCallForALearnerSuspendsNoRestore` show the two open cases with callers of an earlier release, and are expected to fail.

**Superseded.** [Explicit replacement](../explicit-replacement.md) has replaced these rules and their tests.
