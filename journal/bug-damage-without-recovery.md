# Four kinds of damage from which no member recovered

| Found by | Symptom | Cause |
|---|---|---|
| The storage tester | After a flipped bit in the version field of a run or of `values/MANIFEST`, every start exited with "format version 17" | No checksum covers the field, and any unknown number counted as a newer release |
| The storage tester | On btrfs, every start exited with `input/output error` after one flipped bit | btrfs reports a failed checksum as EIO, as every file system does a bad sector. EIO was never corruption |
| The consensus tester | With a corrupt `identity`, the founder of a grown cluster exited with "no other voter has this member's data" | Without an identity it counted `--initial-cluster`. The last voter of a shrunk cluster would have set the only copy aside |
| The operator tester | With a damaged index manifest on the leader, 14 snapshots in 90 s failed, and the follower never served. A backup ended with `Unknown` | Only an error of the transfer's checks led to a handover |

- **Fix.** Package `integrity` classifies errors for the member, the snapshot sender and the readers of archives.
  - An unknown version is damage if the index beside it is at a supported format. A release writes a new layout only once the index is durably at its format.
  - A media error is corruption once the same bytes have failed 11 direct reads in 10 s, while a probe file could be written and read. That applies to a start,
    to background work and to a client's read, during whose confirmation the member keeps serving.
  - Without an identity, the cluster state in the store decides whether another voter exists.
  - A leader that fails to link, read or verify its files hands over, and keeps its data. A backup then ends with `DataLoss`.
- **Same mistake elsewhere.** A segment that vanished under a running member was an ordinary error. Any failure of one `stat` of `values`, a transient one too, was corruption.
- **Rejected.** One repeated read cannot tell a bad sector from a volume that is detached for some seconds. Stopping at a client's first EIO would turn a failed request into an outage.
- **Cost.** Recovery from a bad sector starts 10 s later than from a failed checksum. A leader that cannot create a snapshot causes up to one election in 30 s.
- **Tests.** `TestDamagedVersionFieldIsCorruption`, `TestOnlyALastingErrorOfOneFileIsCorruption`, `TestOneFailedOperationOfAnInspectionIsNotCorruption`, `TestPermanentlyUnreadableSegmentIsSetAside`,
  `TestStoredMembershipDecidesAboutACorruptIdentity`, `TestUnreadableFileIsBlamedOnTheSender`, `TestLeaderThatCannotCreateASnapshotHandsOver`.
