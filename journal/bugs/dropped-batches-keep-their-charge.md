# Batches that a suspended leader dropped kept their disk credit

**Found by** reading the code of suspensions. It was not seen on real processes.

**How it showed.** In a unit test, a dropped deletion of 60 bytes left 40 of 100 bytes of credit. For the rest of the term, a deletion that fits could have waited indefinitely.

**Cause.** A suspended leader empties its queue, but its `Ledger` kept one sum for each dropped batch. Every later append then settled the charge of an earlier batch.

**Fix.** `Ledger.DropQueuedBatches` settles those charges with the last appended entry.

**Cost.** None.

**Test.** `TestBatchThatASuspendedLeaderDropsTakesNoDiskCredit` in `protocol`.
