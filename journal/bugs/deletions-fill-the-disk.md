# Deletions filled the disk for good

**Found by** the testers of memory, ranges, storage and the operator's tools, independently.

**Symptom.** Under `NOSPACE`, a large delete, which is the first step of the documented recovery, committed and never finished. All members had no free byte, and no linearizable read, delete
or compaction succeeded, also after a restart. The expiry of a lease with many keys did the same without any request.

**Cause.** A deletion writes each key twice, as a tombstone and as an event, and frees nothing before a compaction. Only Puts were admitted by space, and the reserve was constant.

**Fix.**

- The store keeps the size that deleting its live keys would write, beside the size for the quota. A member raises the alarm early enough to delete all leased keys and an eighth of the others.
- Members report their capacity to the leader. Unless deleting every key would fit, a deletion is measured, and reserved against the capacity of a majority. One that does not fit is refused, and an expiry waits.
- The margin stays free for the compaction. A memtable is at most a quarter of it, because no measurement of the disk sees unflushed rows.
- If another program has taken the capacity, a small allowance for each compaction still lets an operator work the disk free.

| Rejected by calculation or reading | Why |
|---|---|
| Reserve the deletion of all keys, and refuse nothing | For data that is mostly keys, it halves the usable disk |
| Estimate from the index's size on disk | Key rows share long prefixes and event rows do not, so the estimate can be 50 times too low |
| Admit by the receiving member's disk | That disk can be the only large one, and deletes through several members add up |
| Reject in apply, against a limit in the command | It is exact, but every member would walk each range twice |

The events of the compaction revision survive the compaction, and under the alarm no Put can raise the revision. For keys without values, deleting a tenth then takes more than it frees.
So those rows count toward the space that is kept for deletions.

My first version still stopped a member that had been down during such a recovery: it replayed all deletes at once, before any compaction had freed space. Apply now publishes each compaction
at once, and once deletions have taken much of the reserve, the next one waits until that space is free. Waiting inside the deletion's walk, and only below the margin, failed the test. That is late, and
the open iterator keeps the old tables.

**Cost.** The alarm comes earlier, most of all with many long leased keys. The estimate assumes that rows do not compress, so a delete can be refused that would have fitted. While space is short, each
deletion makes a linearizable read, and a large one two calls to the leader. Apply, and so reads, can wait for a compaction between two large deletions. Each member calls the leader five times a second. Before format 3, a member goes by its own disk, and each start counts the live keys.

**Tests.** `TestDeletionThatDoesNotFitIsRefused`, `TestLeaseOfAllKeysIsRevokedOnAFullDisk`, `TestDeletionsOfAllMembersShareTheCreditOfAMajority`, `TestReturningMemberReplaysARecoveryWithinItsDisk`, `TestDocumentedRecoveryFreesAnyFullDisk`.
