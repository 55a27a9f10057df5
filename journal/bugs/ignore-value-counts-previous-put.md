# A Put with `ignore_value` was charged the previous Put's value

**Found by** the record tester.

**How it showed.** A Txn with a large Put, and then a Put with `ignore_value` under a nearly empty prefix, got `too many requests` at each attempt.

**Cause.** Apply decodes a branch into one reused `operation`, and left its value fields unchanged for `ignore_value`. It counted growth for which the member had requested no allowance. The metric of written bytes was too high as well.

**Fix.** The decoder clears those fields. It sets every other field that the users of an operation or a compare read. Growth is counted only from format 5, so no release applies an entry differently.

**Cost.** None.

**Test.** `TestPutThatKeepsItsValueAddsNothingToThePrefix`.
