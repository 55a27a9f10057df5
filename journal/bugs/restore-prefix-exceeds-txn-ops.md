# `restore-prefix` failed with a `--max-txn-ops` below 64

**Found by** the backup tester, by reading.

**Cause.** Each transaction had up to 64 operations, so every repetition failed too.

**Fix.** A transaction that is refused for its operations is halved. That costs extra requests only on such a cluster.

**Test.** `TestPrefixIsRestoredWithinALowLimitOfOperations`.
