# An extracted file kept a fence that had been removed

**Found by** the tester of the operator's tools, by reading.

**How it showed.** The archive's snapshot was taken under `levee migrate fence`, and the cluster served again. `export --keep-revisions` accepted an extracted file, so etcd would have reused the cluster's later revisions.

**Cause.** An archive records no alarms, so the file had those of its snapshot.

**Fix.** `extract` removes all alarms, as a restore does.

**Cost.** Such an export needs a file from `snapshot save`, as the manual describes.

**Test.** `TestExtractedFileLacksTheFenceOfItsSnapshot`.
