# etcd's revision bump had no effect on an export

- **Found by** the tester of the operator's tools.
- **Symptom.** A backup was taken after `--force-new-cluster` and before the next write. etcd, restored from its export with `--bump-revision`, started at the backup's revision. A resumed watch skipped three events without an error.
- **Cause.** `etcdutl` adds the bump to the revision of the last row. The export stored a revision without an event only as the compaction revision, which was far above that sum.
- **Fix.** The export ends with an empty row at such a revision, as `etcdutl`'s own bump does. The import already skips those rows.
- **Cost.** None.
- **Test.** `TestEtcdBumpsAnExportedRevisionThatHasNoEvent`.
