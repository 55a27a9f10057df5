# Members served data that they knew to be disputed

- **Found by** a reading of the documents, which stated it as a limit.
- **Symptom.** Voters with different data and no majority all kept answering.
- **Cause.** A dispute only stopped snapshots.
- **Fix.** From the first contradiction until a majority confirms its own hash, a member refuses all calls but `Status` and stale backups, and `/readyz` fails. It closes the connections with calls in progress. A marker file carries that across restarts.
- **Cost.** A tie stops service until an operator acts. So does a diverged voter beside an unconfirmed copy of a healthy one, because the reports equal those of a diverged source and its copy. Deleting the copy's marker settles that without a restore. When one voter diverges, the healthy ones can pause for a report interval or two before the majority is complete.
- **Test.** `TestDivergedLeaderAndItsSnapshotDoNotOutvoteAHealthyVoter`. `TestDivergedLeaderSendsNoSnapshotAndStopsOnceOutvoted` now elects its diverged member by the longest log, because `MoveLeader` is refused in a dispute.
- **Check of the tests.** They fail if any one of these is taken out: the refusal, the closing of connections, the marker across restarts, the ban on snapshots, or the copy's missing vote.
  None failed if a copy was never confirmed; `TestMajorityConfirmsACopy` now does.
