# A deleted value stopped all members after the budget was lowered

**Found by** the reviewer of the storage changes.

**Symptom.** A value of 10 MB was deleted and compacted, and the budget was lowered to 128 MiB. Every member exited in a merge, and again after each restart.

**Cause.** A merge loaded each block, and [refused one above 1/12 of the budget](budget-below-existing-data.md) before it could see that the record was garbage.

**Fix.** A large value is the only record of its block. For a block above 1/48 of the budget, which no request of that budget can cause, a merge or an estimate verifies the checksum in pieces and keeps only the key.
A live block is copied in pieces. Skipping only garbage was rejected: a live value would still have stopped the member that has to delete it.

The lookup of an absent key loaded the preceding block, and so could fail for another key's value. It now compares the key first.

**Cost.** Such a block is read twice by a read or a merge, or three times if its key exceeds 8 KiB. No format changed.

**Tests.** `TestMergeDropsGarbageAboveTheDataLimit`, `TestEstimateFindsGarbageAboveTheDataLimit` and `TestBlocksAboveTheDataLimitAreNotLoaded`.
