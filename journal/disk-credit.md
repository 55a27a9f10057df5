# One reserve and one disk credit

## Another program took the reserve

An expired lease kept its keys if another program filled the disk right after their Puts. [The report](bugs/deletion-space-allocated-late.md) blamed the 100 ms between two
measurements of the keys. That was the smaller half: the test's tombstones need 6 MB, and the member held a reserve of 42 MiB. It deleted that file as soon as the disk was
nearly full, and the other program took it. The reserve for deletions went the same way in steps, because it shrank to keep some space unallocated.

| Option | Result |
|---|---|
| Allocate for leased keys before their Puts are acknowledged | Necessary for more than 128 MiB of tombstones between two measurements. A program that keeps writing still gets everything |
| Rename reserve files to the new tables and segments | No race at all. Rejected by reading: each writer would have to know its final size, and Pebble's manifest grows in place |
| Release in advance as many bytes as the member writes | A counter on every write, and a failed write needs its own path anyway |
| **Release one file of 4 MiB to a write that has failed with `ENOSPC`, and repeat the write** | Chosen, with the first option. The other program gets only the rest of that file |

So [the earlier claim](bugs/deletion-space-not-allocated.md) that no fix exists beside such a program was wrong. `TestLeaseExpiresOnADiskThatIsFilledRightAfterItsPuts` now fills the disk every 20 ms until the keys are gone.

The three reserves became one. The log's share is its last 32 MiB. The probe for user quotas is gone too: after `EDQUOT` the member counts only what it has allocated, and tries to allocate more.

**Cost.** `df` stays at 100% after another program has filled the disk. Writes that bypass the member's file system wrapper, such as a log file on that volume, get nothing from the reserve.
A file system that reports `ENOSPC` only at `fsync` gets nothing either, and the member then restarts until there is space.

## Defragment on a full disk

With 1 MiB free it failed with code `Unknown` and a file's path. With none it never returned. My first fix watched Pebble's `FlushEnd` event for the error, and the test still hung:
the flush was waiting inside a required write of the value manifest. `Defragment` now ends at any write of the member that finds no space, with etcd's `database space exceeded`.
