# One large deletion delays all later writes

- **Found by** [random overload](small-client-starved.md).
- **Symptom.** Of rounds 0 to 13 of seed 7437443167994077726, rounds 7 and 8 had service gaps of 12.1 and 14.4 s. Both delete ranges, and the established client's writes timed out instead of being refused.
- **Cause.** Entries are applied in order. So one large `DeleteRange`, range compare or lease revoke delays all later writes for as long as it is applied.
- **Fix.** [Pending deletions](../pending-deletions.md). A range compare, and a deletion that another write follows in its Txn, still walk their keys in apply.
- **Test.** `TestLargeDeletionDoesNotDelayOtherWrites` counts the keys that apply deletes itself. `BenchmarkScale` measures the delay.
