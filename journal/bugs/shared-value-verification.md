# Verifying a backup read a shared value once for each version

- **Found by** the disk tester.
- **Symptom.** The restore of a backup of 46 MiB, with 400,000 `ignore_value` Puts on ten values of 1.4 MB, had not ended after 60 s. It would have read 560 GB.
- **Cause.** The [check of every retained value](missing-files.md) did not know that such versions share one stored value.
- **Fix.** It skips an event with a shared value. The preceding version of the key is an earlier event or is live at the compaction revision, so it has been read.
- **Cost.** None.
- **Test.** `TestVerificationReadsASharedValueOnce`.
