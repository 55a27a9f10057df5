# An import from etcd had none of the checks against stale blocks

- **Found by** the tester of the [salts of value files](stale-run-block-spreads.md).
- **Symptom.** One block of an imported value file had the bytes of a deleted trial import. A read returned that import's value, or the block reached every member by snapshot.
- **Cause.** The imported cluster had format version 3, but its store had version 1 until the first start. So rows got no checksums, value files no salts, and tables no masks.
- **The same mistake elsewhere.** The first flush of every new cluster, with up to 10 s of writes, had no masks: tables waited for the value store's manifest, which waited for that flush.
  A restored backup of 0.1.0 or 0.2.0 also kept its format until the first membership change.
- **Fix.** Every restore first raises the store's format. Before it creates a table at format version 3, the store writes the manifest that 0.2.0 refuses, and later manifests keep that version.
  The tester of this fix found that the import still passed no checksum with its rows, which it now does (`TestImportedRowHasTheChecksumOfItsValue`).
- **Rejected.** Flushing the index and the manifest before the import's first row: that leaves one table without a mask, and does nothing for a new cluster.
- **Cost.** One more write of the manifest in the life of a store. Imported rows have a checksum of 4 bytes.
- **Tests.** `TestFileOfAnEarlierImportIsCorruption`, `TestBackupOfAnEarlierFormatIsRestoredAtTheFormatOfItsNewCluster`, `TestManifestStaysMarkedAsMasked`. `TestWholeTableOfAnEarlierClusterIsCorruption` uses a new store's first table.
