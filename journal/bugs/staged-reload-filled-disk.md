# A reload with staged Puts passed its disk check, and ended with NOSPACE

**Found by** the recovery tester.

**How it showed.** One revision had 100 values of 1 MB, and the standby's disk 300 MiB. The standby could then not be promoted.

**Cause.** The check counted a value once. A staged one is also in a record and an inline row of the index, which a compaction copies.

**Fix.** The check passes the events through a batcher that sends nothing, and counts each staged value four times. It also refuses a revision whose references to staged Puts exceed one request, which takes over 30,000 with the default limit.

**Cost.** It refuses some reloads that would fit: this one ended on a disk of 380 MiB.

**Tests.** `TestDiskEstimateCountsTheCopiesOfStagedValues`, `TestReloadStartsOnlyIfTheReferencesToItsStagedPutsFitARequest`.
