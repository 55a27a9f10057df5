# Applying committed entries beside a slow fsync

**This is not in the product.** [patches/slow-fsync.patch](patches/slow-fsync.patch) has it.

## Problem

A member applies an entry only after its own fsync. With 100 ms added to each fsync of one follower, a Put through it waits for the running fsync and then for its own, although the others have long committed it.

## Design

Values stay in the log, so an entry must be written before it is applied. The patch leaves the ordinary write, fsync and acknowledgement as they are, and adds a second writer for **committed** entries while an fsync runs.

| Option | Result |
|---|---|
| Separate goroutines for every write and every fsync | A further wakeup in each round on healthy disks. Not built |
| Write early once the running fsync exceeds 10 ms | A disk that hangs then serves the next writes. Four tests of hung disks failed, and an idle leader with a hung disk stayed |
| **Write early after eight slow fsyncs in a row, and not once one has run for half an election timeout** | Chosen. Those tests pass unchanged |

## Why it is safe

- Acknowledgements, votes and the witness still follow the fsync, so commits and elections are unchanged.
- Only committed entries are written early, after the running work's own write. Nothing replaces them later.
- Membership changes wait, because their apply writes the identity. Only a Verified member writes early, and never beside a snapshot or a new term.
- Each sync of a file of the store first syncs the log, if that has early entries. The store publishes only what it has synced, so it is never durable ahead of the log, and a power loss does not damage the member.
- The log keeps entries that some work has yet to append. The simulation found this: they were applied and deleted before the ordinary write repeated them.

The simulation finds the planted bug, a store that does not sync the log first. Seeds 400,001 to 401,000 of `TestRandomSchedules` passed, with 10,213 early writes.

## Result

`levee-bench sites --rows put-slow-fsync` on four busy cores. Each cell is the p50 in ms, as the median (range) of three alternating runs.

| Links | The slow follower, without the patch | With it | The leader, without and with |
|---|---|---|---|
| Loopback | 210.5 (209.3–211.6) | 5.2 (4.9–8.2) | 3.5, 2.9 |
| Three sites; 60 ms are needed | 206.0 (204.0–207.3) | 66.8 (66.6–66.8) | 33.8, 33.9 |

## What the next person should do

1. Check that every durable file of the store is published by a sync through its file system. The patch was written while the key index changed.
2. Add a crash test of a whole member on a file system that drops unsynced writes. `levee-bench verify` does not drop them.
3. After a failed fsync, the kernel may evict pages that applied values refer to. Check that the read error leads to a restart, and not to a quarantine.
4. On a loaded machine, eight fsyncs of 10 ms are possible, and the tests of hung disks would then fail.
5. Put the early writer's goroutine in the memory ledger. Its entries are already counted as unwritten.
