# A disk without a free byte and one reboot stopped three running voters

**Found by** the tester of the split-brain fixes.

**How it showed.** Another program took all free space of one voter, its released reserve included. After another voter's reboot, no write succeeded.

**Cause.** The [unanimous election](reboot-beside-a-full-disk.md) needs the vote of the full voter, whose record of 69 bytes waited for a new block.

**Fix.** The log keeps 128 to 256 KiB allocated after its end, with `fallocate` and without changing the size of the file. A batch without entries uses that space instead of starting a segment.

An entry that does not fit there has [its own reserve](vote-waits-behind-an-entry.md). A copy-on-write file system may need space in any case.

**Cost.** One `fallocate` for each 128 KiB of a segment that grows. A recycled segment needs it only near its end. The effect on latency was not measured.

**Tests.** `TestVotesAreStoredWithoutFreeSpace` in `raftlog`.
