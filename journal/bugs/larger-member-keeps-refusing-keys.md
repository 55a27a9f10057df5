# Larger members kept refusing long keys after a compaction

- **Found by** the tester of the fix for unequal budgets.
- **Symptom.** After all long keys were deleted and compacted, a member of 128 MiB accepted them again, but those of 2 GiB did not until `Defragment`.
- **Cause.** They estimate the smallest member's table metadata from their own tables, which they rewrote only above their own limit.
- **Fix.** A refusal for another member's sake also starts that rewrite.
- **Cost.** Index compactions while such keys are refused.
- **Related.** With `--max-key-bytes` at 64 KiB, deleting all keys of a full index raised `NOSPACE` in 4 of 5 runs. After [a later fix](compaction-grows-full-index.md), a sole member of 128 MiB raised it in none of 5.
- **Test.** `TestLargerStoreAcceptsKeysAgainAfterACompaction`.
