# The export hung on a full disk

**Found by** the tester of the operator's tools.

**Symptom.** If the output volume held the extracted backup but not the sort's files, `levee snapshot export` logged `no space left on device` for ever, ignored SIGTERM, and kept the disk full.

**Cause.** The external sort was a Pebble database. Pebble repeats a failed flush, and a write that waits for it cannot be canceled.

**Fix.** The sort writes its runs to one plain file, so a failed write is an ordinary error. A listener for Pebble's background errors would not have released the blocked write.

**Cost.** Each row is compressed alone, so the temporary file of small rows is larger.

**Test.** `TestExportFailsIfItsSortFileDoesNotFit`.
