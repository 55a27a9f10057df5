# A large deletion stopped limited reads of another prefix

**Found by** the tester of large deletions. Releases 0.3.0 and 0.4.0 have it.

**How it showed.** 300 clients read 10 of 5,000 keys each second. After 2 million other keys were deleted, each read took up to 30 s.

**Cause.** A count is derived from a cached one by the events in between. Its cost was estimated in revisions, and every read derived its own.

**Fix.** A derivation skips a deletion outside its range, and ends after as many events as the range has keys. One with large revisions continues as a build, which the other reads share.

**Cost.** Counts beside Txns of more than 8 writes wait for each other's derivation.

**Test.** `TestCountDoesNotReadAllEventsOfALargeDeletion` in `scan`.
