# A verified backup could not be exported

**Found by** the tester of the operator's tools.

**Symptom.** The export failed with `revision is compacted`, after a Txn that put a key and deleted it again, a compaction at that revision, and `Defragment`.

**Cause.** `Defragment` deletes the versions that the compaction revision superseded, and keeps its events. The export read the value of every Put among them.

**Fix.** The export omits a Put that was superseded within the compaction revision, as etcd's compaction does. That also repairs existing backups, which keeping the value would not.

**Cost.** One lookup for each Put of that revision.

**Test.** `TestExportOmitsAPurgedPutOfTheCompactionRevision`.
