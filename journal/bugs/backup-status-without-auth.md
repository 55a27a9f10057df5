# The status of a Levee backup always had `"authEnabled": false`

**Found by** the tester of the archive's fixes.

**Cause.** Only the reader of etcd snapshots set the field.

**Fix.** The status reads it from the backup's store.

**Cost.** The store is opened once more, and its users and roles are decoded.

**Test.** `TestStatusOfAnExtractedFileReportsAuth`.
