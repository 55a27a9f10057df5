# Sorts by value killed a member, and a small sort waited for a large one

**Found by** the tester of ranges.

**Symptoms:** 400 concurrent sorts of values of 1.5 MB killed a member of 1 GiB. A sort of three keys got no answer while a sorted stream of the same connection was open.

**Cause:** a sort reserved half of what its pool had available, or half of the pool's floor. The latter is 512 KiB, but a pass holds at least one item and two bounds, each with its value.
The former is exactly a connection's share of the pool, so the connection's next sort waited without a timeout.

**Fix:** a sort reserves at least three of its largest items, and otherwise a third of what its connection may still take. A sort of up to two chunks that the pool cannot admit at once
is charged to the pool of running reads. A wait that need not end, for shared memory or for the connection's own sorts, is refused after 30 s.

Raising the pool's floor to 4.5 MB was rejected: it would take a quarter of the shared memory of 128 MiB from connections.

**Cost:** a sort that does not fit makes half as many passes again.

**Tests:** `TestSortIsChargedForTheValuesThatItHolds` and `TestSmallSortDoesNotWaitForSortedList`.
