# A leader that could not create a snapshot kept leading

- **Found by** the operator tester.
- **Symptom.** With a damaged index manifest on the leader, 14 snapshots in 90 s failed, and the follower never served. A backup ended with `Unknown`.
- **Cause.** Only an error of the transfer's checks led to a handover.
- **Fix.** A leader that fails to link, read or verify its files hands over, and keeps its data. A backup then ends with `DataLoss`.
- **Cost.** A leader that cannot create a snapshot causes up to one election in 30 s.
- **Tests.** `TestUnreadableFileIsBlamedOnTheSender` and `TestLeaderThatCannotCreateASnapshotHandsOver`.
