# A last segment of release 0.4.0 without time marks ended live leases

- **Found by** the tester of the operator's tools, as a regression of [an earlier fix](restore-has-half-a-revoke.md).
- **Symptom.** That release's command was stopped within 0.1 s after an upload. `extract` then omitted every live lease that had lost its last key since the snapshot.
- **Cause.** Only the marks of the last applied segment identified the release. Without any, `extract` expected listings, which release 0.4.0 does not record.
- **Fix.** The last applied segment that has marks identifies it.
- **Cost.** None.
- **Test.** `TestLastSegmentOfRelease040WithoutMarksEndsNoLease`.
