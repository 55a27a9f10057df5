# An exhausted leader filled its disk beside a member of release 0.3.0

- **Found by** the tester of the consensus fixes.
- **Symptom.** During a rolling upgrade, the leader wrote the Puts of another member until `ENOSPC`, and kept leading. No further Put was acknowledged.
- **Cause.** Before format 4, a forwarded batch has no charge, and the voters exchange none of the reports on which a transfer is based.
- **Fix.** Before format 4, an exhausted leader transfers its leadership to the most current voter that is not exhausted.
- **Cost.** While such transfers fail, they block proposals for half of the time. Without such a voter, the leader stays, and forwarded batches are still not charged.
- **Test.** `TestExhaustedLeaderTransfersLeadershipBeforeFormat4`.
