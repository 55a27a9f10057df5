# After a large DeleteRange, renewed leases expired and all writes stopped

**Found by** the testers of large deletions and of recorded histories. Release 0.4.0 has it.

**How it showed.** Two million keys of one lease were deleted. With Auth, the stream that renewed it stalled for 4 s, and its other leases expired. A Put with that lease, or its revoke, stopped all writes for 3 to 7 s.

**Cause.** The keys of a pending deletion keep their lease rows. Every walk of the lease looked each of them up, also in apply.

**Fix.** A permission check first reads only the rows, and skips permitted ranges. A walk that meets 1,024 obsolete rows takes its candidates from the Puts after the deletion, since only those can be live.
The cache of empty ranges was rejected for this: a few dozen Puts into the range dissolve it, and a restart empties it.

**Cost.** A denied check reads the lease twice. After about as many later Puts as deleted keys, a walk costs a small multiple of what it did.

**Tests.** `TestLeaseKeysAreFoundWithoutTheRowsOfAPendingDeletion` in `mvcc`; `TestLeaseCheckSkipsPermittedKeysAndFindsAForbiddenOne` in `auth`.
