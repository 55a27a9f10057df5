# A test of recorded seeds failed in some builds

- **Found by** a full test run.
- **Symptom.** `TestRecordedSeedKeepsItsRounds` computed another checksum, although the generator had not changed.
- **Cause.** The rounds' descriptions contain protobuf's text format, whose spaces depend on a hash of the binary.
- **Fix.** The checksum omits spaces. Its expected value is that of release 0.2.0's generator.
- **Cost.** None.
- **Test.** The same test, in five builds with different build IDs.
