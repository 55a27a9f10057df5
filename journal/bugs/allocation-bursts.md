# Long keys and large values took 128 MiB past 85% in bursts

**Found by** [long runs of random overload](../random-overload.md#focused-rounds): 6 of about 500 rounds reached 85 to 97%.

**Symptom.** Samples every 10 ms showed the Go heap growing by up to 13 MiB in one interval, past its limit. Five of those rounds had values of about 1.4 MB, and the sixth leased keys of 7 KiB with a common prefix.

**Causes.**

- Pebble's columnar writer keeps every key of the current block in full, but ends the block by its size without the common prefix. For lease rows, one buffer grew to 13.5 MB, in each flush and compaction.
- A read of a large value holds it three times: as read, as copied and as decoded. 24 workers may read at once, and each is charged 128 KiB.

**Fixes.** A wrapper of Pebble's key writer ends a block at 1 MiB of keys. Reads whose buffers exceed 128 KiB wait for a share of 4% of the budget.

**Rejected.** A larger margin below 85% would hide both, and leave too little room for garbage. Pebble's row format needs no such buffer, but has no checksum in its footer.

**Cost.** In 128 MiB, values of 1.5 MB are read one at a time. Pebble may now end a block from a quarter of its size on, so blocks have 16.5 KiB, to hold two keys of 8 KiB as before.
Long keys with a common prefix take more blocks. The table format is unchanged.

**Tests.** `TestKeysOfOneBlockAreLimited` and `TestReadsOfLargeValuesWaitForEachOther`.
