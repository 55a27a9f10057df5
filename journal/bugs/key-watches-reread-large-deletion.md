# Watches of single keys waited minutes for a large deletion

**Found by** the tester of large deletions. Release 0.4.0 has it.

**How it showed.** 8,000 watches each followed one of 2 million deleted keys. Over half had no event after 30 s. Release 0.3.0 took 3 s.

**Cause.** The dispatcher gives such a watcher the whole revision as its cursor. After its event, each read the rest of the revision to learn that its response was complete.

**Fix.** The events of one deletion ascend by key, so a read ends at the first block that reaches beyond its range. The store remembers the last 32 deletions for this after their expansion.

**Cost.** Up to 128 KiB of the index's memory.

**Test.** `TestWatchersOfSingleKeysShareOneReadOfALargeDeletion` in `watch`.
