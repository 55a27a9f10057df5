# `restore-prefix` failed with a low `--max-txn-ops` or `--max-request-bytes`

**Found by** the backup tester, by reading, and for the bytes by a test of tenants' quotas.

**Cause.** Each transaction had up to 64 operations and 256 KiB, so every repetition failed too.

**Fix.** A transaction that is refused for either limit is halved. That costs extra requests only on such a cluster.

**Tests.** `TestPrefixIsRestoredWithinALowLimitOfOperations`, `TestPrefixIsRestoredWithinALowLimitOfRequestBytes`.
