# An import could end with four times the index's limit

**Found by** a reviewer, who saw that the key in the import's test had grown from 128 to 300 and then to 400 KiB.

**How it showed.** With the original key, the import succeeded, although the manual says that it fails above the limit.

**Cause.** The check before each key does not see unflushed rows. The final check used the threshold of the alarm, which had been raised twice for another reason.

**Fix.** The final check also applies the limit of the longest imported key.

**Cost.** An import whose last keys pass the limit needs a larger budget, as any other one above it does.

**Test.** `TestImportRefusesKeysThatExceedTheBudget`, with keys of 128 and 300 KiB.
