# A renamed founder missed the evidence of its growth

- **Found by** a reading of the [lookup of former records](record-of-a-former-url.md).
- **Symptom.** An empty founder under another name served a second cluster in two cases. A write of its record had failed, or another starting process tested its former witness at the same instant.
- **Cause.** Only the marker under the current name was read. And the test for a running owner took an exclusive lock, so it looked like an owner itself.
- **Fix.** The marker of every former record counts. The test takes a shared lock, and creates no file.
- **Cost.** Only the operator deletes a former marker, because it may be another container's. A marker without any record names no owner, and is still missed.
  An owner that starts during the test runs without its witness, which is safe and costs an admission. `flock` has no query, and release 0.2.0 would not see another kind of lock.
- **Tests.** `TestRenamedFounderWaitsAfterAFailedRecordWrite` and `TestRenamedFounderFindsItsRecordWhileAnotherProcessTestsItsWitness`.
