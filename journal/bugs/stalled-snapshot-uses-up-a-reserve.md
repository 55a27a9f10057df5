# Writes beside a stalled snapshot exhaust a nearly full voter

- **Found by** the tester of the fixes for lost entries beside disk faults.
- **Symptom.** One of three voters had 60 MiB free, and another's disk hung while it received a snapshot. One writer exhausted the first in 35 s, with no alarm, and no delete committed.
- **Cause.** The [rule for a stalled voter](stalled-voter-uses-up-a-reserve.md) exempts a first transfer, which fails only after 2 idle minutes.
- **Fix.** [One rule](../disk-credit.md) covers every voter that stores nothing, without exemptions.
- **Test.** `TestReserveUseBesideAVoterThatStoresNothing`.
