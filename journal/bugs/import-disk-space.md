# An import needed far more disk space than documented

**Found by** the tester of the operator's tools.

**Symptom.** An etcd snapshot of 432 MiB with values of 3 kB did not fit into 453 MiB. On a large disk, imports peaked at 2 to 2.5 times the snapshot's size.

**Cause.** The import's store knew nothing of the disk. The copier's backlog was in the log and in the value store at once, and merges held second copies of large files.

**Fix.** Segments, copy windows and merges are sized from the free space, and the import waits for the copier when the log has a quarter of that space.

That first fix was incomplete, as the disk tester showed: one overwritten key made the copier skip a version, which kept the whole log, because an import never compacts. An import now copies every version.

**What remains.** The finished directory is itself larger than the snapshot if the data is mostly keys, which Levee stores three times. The manual had ignored that, and now gives both figures.

**Cost.** An import onto a tight disk is slower.

**Test.** `TestImportNeedsLittleMoreSpaceThanTheSnapshot`.
