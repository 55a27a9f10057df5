# Fast writes used up a reserve before the leader noticed a silent voter

**Found by** a developer, while writing a test with real processes for [the earlier fix](silent-voter-uses-up-a-reserve.md).

**How it showed.** One of three voters had 16 MiB left, and another stopped. Within a second the first was exhausted, and nothing committed: neither the alarm nor a delete. 3 of 3 runs.

**Cause.** A voter counts as silent only after one election timeout, and nothing limited the writes of that time.

**Fix.** A follower that uses its reserve accepts a quarter of its free space in each election timeout, and drops further entries, which the leader resends.
A learner that a follower feeds has no such limit, because no commit needs it.
Noticing the silence sooner was rejected: every short pause would then raise an alarm that stays.

**Cost.** Such a follower takes at most 64 MiB/s at 256 MiB free, and lags under faster writes. If commits need it, they wait up to one election timeout.

**Test.** `TestFastWritesBesideASilentVoterLeaveSpaceForDeletes`.
