# The copier used up the reserve

**Found by** the storage tester.

**Symptom.** After `NOSPACE`, and without any client, the free space of all members fell to nothing. No delete or compaction committed.

**Cause.** The copier went on copying its backlog from the log. One overwritten key holds the log until it is compacted, so the copies freed nothing.
A compaction did not help either: reclamation started only after the whole backlog was copied.

**Fix.** While a member uses its reserve, the copier takes one small window at a time, and only once the log of the previous one is deleted. After a compaction, copying and reclamation
alternate, so each window's hold ends before the next window. A tester noticed that the paused backlog would still have throttled writes, so it no longer counts for that.

I rejected counting the backlog as used space: most backlogs free their log, so bursts would raise the alarm needlessly. Skipping compacted versions would not help after deleting only a tenth.

**Cost.** On such a member, values stay in the log until the next compaction, and lists read them in random order.

**Tests.** `TestUncopiedValuesLeaveTheReserveForRecovery`, `TestStoreEqualsModelWhileItUsesTheReserve`, `TestBacklogOfAPausedCopierDelaysNoWrite`.
