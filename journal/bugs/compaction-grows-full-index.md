# Compacting a full index raised NOSPACE

**Found by** the tester of watches, as a part of [the metadata's limit](index-table-metadata.md) that its fix left open.

**How it showed.** After all keys of a full index were deleted and compacted, the table metadata reached 5.3 to 6.7 times its limit. The alarm is at 4 times, and a start fails at 4.5.

**Cause.** The delete itself reached only 2.0 to 2.9 times. Reclamation then wrote each key twice more, to delete its rows, into the small tables of flushes. It compacted the index in between only on a nearly full disk.

**Fix.** In a full index, reclamation compacts whenever its own rows would add a quarter of the limit. The peak was then 2.6 to 3.3 times in 160 runs.

**Failed attempt.** Compacting once the measured metadata had grown by that much peaked at 3.9 times, because three memtables are not measured.

**Cost.** Reclaiming all keys of a full index rewrites the changed tables about 15 times instead of once.

**Test.** `TestCompactingAFullIndexOfLargestKeysStaysBelowTheHardLimit`.
