# An abandoned restore suspended a cluster that was itself restored

- **Found by** the tester of the consensus fixes.
- **Symptom.** A restore was abandoned with `--replaces-cluster-id`, and one machine ran its directory for 6 s. The cluster in use, which came from an earlier restore, refused all clients until an operator acted.
- **Cause.** Each cluster named the other as a predecessor, and the two statements had no order.
- **Fix.** A restore names its predecessor before it has an ID, so a cluster that names that ID has the later statement. The cluster state marks the restore's statement, and the handshake presents the mark.
  `--replaces-cluster-id` removes the mark, so an operator's return to the restore counts again. Without that, the first proposal would have let the older cluster serve old data.
- **What stays.** Two statements from after the foundings have no order, and neither has that of a restore by an earlier release. A restored cluster then suspends itself, as before.
- **Cost.** One field in the state of format 5, and in the handshake.
- **Tests.** `TestAbandonedRestoreSuspendsNoRestoredCluster`, `TestRestoreSuspendsItsPredecessorUnlessThatHasTheLaterStatement` and `TestMemberOfAnAbandonedRestoreSuspendsOnlyItselfBesideARestoredCluster`.
