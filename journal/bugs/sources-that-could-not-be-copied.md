# The target's limits refused ordinary sources

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** `levee migrate` failed with 18,000 of 20,971 possible leases, with a small `--max-request-bytes`, with a key of 9,000 bytes, and with a Txn that alternates Puts and deletions. After a change of its user's password, it needed two further runs.

**Cause.** Replaced leases counted as new. A batch had up to 1 MiB, and only consecutive deletions were staged. `--max-key-bytes` applied to copied keys. The target was tried with one password.

**Fix.** Only unknown leases count. A batch has up to 500 KiB, and is halved if the target refuses it. All deletions of a large revision are staged. A copied Put needs only the memory for its key. The command also tries the source's password on the target.

**Cost.** Twice as many batches for large values.

**Tests.** `TestBatchCountsOnlyTheLeasesThatItAdds` in `apply`; `TestDeletionsBetweenPutsAreStagedInOrder` in `changes`; `TestStandbyCopiesWithASmallRequestLimit`, `TestStandbyCopiesKeysAboveItsOwnLimit` and `TestCutoverCopiesANewPasswordOfItsOwnUser` in `follow`.
