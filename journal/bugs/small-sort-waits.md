# A small sort waited for a large one

- **Found by** the tester of ranges.
- **Symptom.** A sort of three keys got no answer while a sorted stream of the same connection was open.
- **Cause.** A sort reserved half of what its pool had available. That is exactly a connection's share of the pool, so the connection's next sort waited without a timeout.
- **Fix.** Above [its minimum](sort-memory.md), a sort reserves a third of what its connection may still take. A sort of up to two chunks that the pool cannot admit at once
  is charged to the pool of running reads. A wait for the connection's own sorts is refused after 30 s.
- **Cost.** A sort that does not fit makes half as many passes again.
- **Test.** `TestSmallSortDoesNotWaitForSortedList`.
