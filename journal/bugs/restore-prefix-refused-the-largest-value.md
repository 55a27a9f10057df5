# `restore-prefix` could not restore a value near `--max-request-bytes`

**Found by** the tester of the archive's fixes. Each attempt failed with `request is too large`, and restored no later key.

**Cause.** It wrapped even a single Put in a Txn, which adds a few bytes.

**Fix.** A single operation is sent by itself.

**Cost.** None.

**Test.** `TestPrefixIsRestoredWithTheLargestValueOfAPut`.
