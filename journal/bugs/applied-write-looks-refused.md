# The error of an applied write read like a refusal

- **Found by** the reviewer of the storage changes.
- **Symptom.** After the budget was lowered to 128 MiB, a delete with `prev_kv` of a value of 9 MiB failed with `existing data does not fit in the memory budget`, and the key was gone.
- **Cause.** The response is read from the store after the write is applied. The error had the code `Unknown`, and is none of the four that [promise an unapplied write](../../docs/guarantees.md#promises), so no promise was broken.
  But its text told the operator to raise the budget, as if repeating the request would then return the value.
- **Fix.** Every such error that is not one of etcd's starts with `the request was applied`, as that of an oversized response did. The previous value stays readable at its revision, with a larger budget, until it is compacted.
- **Rejected.** Refusing the write in apply would make members with different budgets diverge. A check before the proposal needs a read of every affected row, and still races with other writes.
- **Regression.** Once large values bypassed the list cache, their memory was reserved before their size was checked. A read then failed as retryable forever, and this delete as timed out. The size is now checked first.
- **Cost.** None.
- **Test.** `TestWriteWhosePreviousValueCannotBeReadReportsThatItWasApplied`.
