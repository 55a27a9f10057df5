# A stale log block returned another key's value

- **Found by** the storage tester.
- **Symptom.** A 4 KiB block of a sealed segment held the same block of an older one, as a lost write to a recycled file leaves it. With uniform Puts,
  30 of 30 linearizable reads of one key returned the value of another. After a Put with `ignore_value`, the wrong value outlived the segment, and the state hashes stayed equal.
- **Cause.** A read from the log checked only the value's own CRC, which covers neither key nor position. The record's salted checksum does, but was not read.
- **Fix.** From format 3, the row repeats the CRC, and every read from the log compares them, the copier's included. A row without one is served from the value store
  if possible, whose records have their keys. Otherwise `ReadVerifiedAt` verifies the whole log record. It finds the record's start by searching
  backward for a plausible head, and starts at the preceding seek point if that head was a client's data. The state hash covers the origin and the CRC of a kept value.
- **Rejected.** Seeding the CRC with the key misses an older version of the same key, and changes the commands. Verifying the record for every row needs no format,
  but an entry is a batch of commands, so each `prev_kv` would read a whole batch. Verifying a segment once misses a disk that differs from the page cache.
- **Cost.** Up to 7 bytes in each key row and each version of an event row, and 8 bytes in each version in memory. Until a cluster is at format 3, and during an
  import from etcd, a value that only the log's files hold costs a read of its entry. A wrong value that an earlier release has already copied is not detected; `HashKV` shows it.
- **Tests.** `TestIntactValueOfAnotherPutInTheLogIsCorruption`, `TestVerifiedReadReturnsAnyRangeAndDetectsItsDamage`, `TestStateHashCoversTheKeptValue`.
