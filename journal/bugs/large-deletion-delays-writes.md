# One large deletion delays all later writes

- **Found by** [random overload](small-client-starved.md).
- **Symptom.** Of rounds 0 to 13 of seed 7437443167994077726, rounds 7 and 8 had service gaps of 12.1 and 14.4 s. Both delete ranges, and the established client's writes timed out instead of being refused.
- **Cause.** Entries are applied in order. So one large `DeleteRange`, range compare or lease revoke delays all later writes for as long as it is applied.
- **Open.** Later entries depend on its result, so the only remedy is to store a range deletion as one record and expand it in the background.
  Every reader, the watch history, the state hash and recovery would need that overlay. It was not built.
- **Test.** `TestLargeDeletionDoesNotDelayOtherWrites`, which is expected to fail.
