# An expired lease kept its keys, because the space for its tombstones was only counted

**Found by** the author of [the limit on deletions](deletions-fill-the-disk.md), by reading.

**How it showed.** After another program had filled the disk, the leader logged `delete fewer keys at a time` each second, and the keys of an expired lease stayed.

**Cause.** The space for deletions was a threshold of the alarm, and nothing held it. Another program could take it, and so could deletes of other keys. Under a user quota, which `statfs`
does not report, it never existed: after the first `EDQUOT`, no delete above the allowance was admitted.

**Fix.**

- The member allocates that space in files of 16 MiB. They count as free, so no threshold moves. They are deleted as the unallocated space falls below half of the margin.
- A member reports the capacity for leased keys apart from the rest, and other deletions cannot use it.
- Leased keys may use half of the margin if all of them fit. The margin covers rows that no measurement has seen, and a sum that is known in advance has none.

| Rejected | Why |
|---|---|
| A larger `reserve` file | It is released at once, so a program that writes again takes all of it |
| Deleting a lease's keys in steps | A revoke is one revision, and the steps would need compactions that nobody has asked for |
| Reading the quota with `quotactl` | It does not cover NFS, and allocation makes it unnecessary |

No fix exists for a program that keeps taking whatever is released: tombstones need space. One that fills the disk [before the allocation](deletion-space-allocated-late.md) still causes the bug.

**Cost.** `df` shows up to 160 MiB more in use than the space for deletions. The capacity call has three more fields. Without `fallocate`, the space is still only counted.

**Tests.** `TestLeaseExpiresOnADiskThatIsFilledRightAfterItsPuts`, `TestOtherDeletionsLeaveTheSpaceOfLeasedKeys`, `TestDeletionsFitAfterAnotherProgramHasFilledTheDisk`, `TestSnapshotTakesTheSpaceOfTheDeletionReserve`.
