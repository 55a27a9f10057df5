# Fast writes beside a stalled voter exhaust another before the alarm

- **Found by** the tester of the fixes for lost entries beside disk faults.
- **Symptom.** One of three voters had 40 MiB free, and another a hung disk. Eight writers of 533 kB exhausted the first, and no delete committed.
- **Cause.** From reading: the [rule for a stalled voter](stalled-voter-uses-up-a-reserve.md) waits 3 election timeouts, and the alarm then follows the Puts that are already in the leader's log.
- **Fix.** The leader [charges each Put before it appends it](../disk-credit.md).
- **Test.** `TestReserveUseBesideAVoterThatStoresNothing`.
