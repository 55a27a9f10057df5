# Members served data that they knew to be disputed

- **Found by** a reading of the documents, which stated it as a limit.
- **Symptom.** Voters with different data and no majority all kept answering.
- **Cause.** A dispute only stopped snapshots.
- **Fix.** From the first contradiction until a majority confirms its own hash, a member refuses all calls but `Status` and stale backups, and `/readyz` fails. It closes the connections with calls in progress. A marker file carries that across restarts.
- **Cost.** A tie stops service until an operator acts, and leases can expire meanwhile. When one voter diverges, the healthy ones can pause for a report interval or two before the majority is complete.
- **Test.** `TestDivergedLeaderAndItsSnapshotDoNotOutvoteAHealthyVoter`. `TestDivergedLeaderSendsNoSnapshotAndStopsOnceOutvoted` now elects its diverged member by the longest log, because `MoveLeader` is refused in a dispute.
