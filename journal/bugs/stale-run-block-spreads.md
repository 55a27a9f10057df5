# A stale block of a value file reached every member

- **Found by** the storage tester.
- **Symptom.** A value file of 4 KiB on the leader had the bytes of a deleted one, as a lost write leaves them. Both followers accepted it in a snapshot and deleted their intact data.
  At the next read they set their data aside. The cluster stopped, and no member had the acknowledged value.
- **Cause.** A block's CRC did not depend on its file or offset. The [earlier fix](stale-block-of-earlier-generation.md) compared a value with its index row, which only reads and backups do.
  Snapshots and merges check only the blocks, and a merge would have dropped the stale record as garbage and written fresh checksums.
- **Fix.** From format version 3, each CRC is XORed with the block's offset plus a random salt of its file. The salt is part of the file's number, so the manifest has it, and of its name, so the check of a streamed file has it.
- **Rejected.** A salt in the file's header: a wholly stale file brings its own. Reading every value at the receiver: that reads a snapshot twice, and does not protect a merge.
- **Limit.** A file from before format version 3 has no salt until it is [rewritten](files-of-earlier-formats.md).
- **Cost.** An addition and an XOR for each block.
- **Tests.** `TestIntactBlockOfAnotherLocationIsCorruption`, `TestMergeCombinesFilesWithAndWithoutSalts`.
