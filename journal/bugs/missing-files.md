# A missing file went unnoticed, and spread

- **Found by** the storage tester.
- **Symptom.** A member whose first log segment was missing served, and sent a snapshot and a "verified" backup without it. One read of an old revision made
  sender and receiver set their data aside, which stopped a cluster of three. A sole voter with an emptied `values` directory gave a backup without its values.
- **Cause.** A start took the first segment present for the first one needed, and an empty `values` directory for a new store. A snapshot listed what was there.
- **Fix.** Opening a store requires the segments of the copier's holds and of the first uncopied value, a value store beside any index, and every event that the
  copier has not passed. It also compares each table's first and last row, and each run file's first record, with their manifests, because a small file can hold the intact
  bytes of another. `integrity.InspectGeneration` does that read-only: at a start, on the links of a snapshot or backup, and on the receiver before it gives up its data.
  The commands that read a backup also read every retained value.
- **Rejected.** Comparing the log with the copier's last segment reports intact stores: that segment is deleted while nothing awaits the copier. Comparing the reclamation floor with the
  copier does too, after a revision bump. Reading every value on a receiver would double the disk traffic of a catch-up.
- **Cost.** See [verification-cost.md](../verification-cost.md). A sole voter that lacks only history now refuses to start.
- **Tests.** `TestMissingFirstSegmentIsCorruption`, `TestEmptiedOrOldValueStoreIsCorruption`, `TestIntactFileInPlaceOfAnotherIsCorruption`,
  `TestEveryReaderRefusesArchiveThatOmitsFiles`, `TestBackupWithIntactFilesAndUnreadableValueIsRefused`.
