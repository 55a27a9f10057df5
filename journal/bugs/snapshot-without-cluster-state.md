# A founder waited for a snapshot without a cluster state

- **Found by** seeds 313,478, 316,453 and 317,307 of `TestRandomSchedules`.
- **Symptom.** After several interrupted foundings of two voters, one of them lost its disk and never caught up.
- **Cause.** The leader had applied only empty entries, and had deleted them or preferred a snapshot. Its store had no cluster state yet, so the receiver ignored each snapshot. That needs a full segment of empty entries, so it is unlikely outside the simulation.
- **Fix.** Until the store has a cluster state, a member keeps its whole log, and the leader replays it.
- **Cost.** None.
- **Test.** `TestLogIsKeptUntilTheStoreHasAClusterState`.
