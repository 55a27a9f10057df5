# Failed Lock calls left their keys in the queue

**Found by** the HTTP/2 tester.

**How it showed.** Over 9,000 of a burst of 12,000 calls timed out and left their keys, each of which later held the lock. So did a single call beside 100 unread lists of its connection.

**Cause.** The Txn that wrote the key also sorted the queue, and its response waited for the memory that lists use. The call timed out after its write, without the revision that a cleanup needs.

**Fix.** The Txn that writes reads nothing, and a response of up to 2 KiB needs no reservation. Every later failure reaches the cleanup. In the same burst, 513 calls failed and none left its key.

**Rejected.** A cleanup after an unknown outcome can delete the key with which a repetition holds the lock.

**Cost.** An uncontended call needs a linearizable read after its write.

**Tests.** `TestCallWhoseReadOfTheQueueTimesOutDeletesItsKey`, `TestLockSucceedsBesideUnreadListsOfItsConnection`.
