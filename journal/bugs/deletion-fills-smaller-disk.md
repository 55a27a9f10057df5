# One large delete filled the member with the smallest disk

**Found by** the author of [the limit on deletions](deletions-fill-the-disk.md), by reading.

**How it showed.** With disks of 512, 512 and 64 MiB, deleting all keys succeeded. The third member then had no free byte and served no linearizable read. It could not apply the compaction that would have freed it.

**Cause.** A deletion had to fit only on a majority.

**Fix.** A deletion of more than each member keeps space for must fit on every member that accepts entries. The operator gets the usual advice to delete in steps, and the small member follows those.
Smaller deletions and leased keys still need only a majority, like Puts: otherwise one nearly full disk would stop expiry and the documented recovery for all.

| Rejected | Why |
|---|---|
| The member discards its data and takes a snapshot | It breaks the promise that a member never deletes data to make room, and leaves a voter without a vote if the snapshot then fails |
| It waits before the deletion for a snapshot | That fits beside the old data only if most keys were deleted |
| It applies the deletion and a later compaction as one step, without tombstones | The undo after a crash, the copier and the data size all read the events |

The first version of the test expected the delete of all keys to succeed, which only the rejected designs permit.

**Cost.** While one member is short of space, a large delete is refused, and the delete of a range makes a linearizable read to be measured. The first version measured single keys and leases too.

**Replaced.** The member now [takes a snapshot in place of its data](../data-replacement.md), and this rule is gone.
