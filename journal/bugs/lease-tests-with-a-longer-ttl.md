# Two fault tests of lease expiry had been weakened

**Found by** a review of changed tests. When their skips were removed, their TTL had been raised from 4 to 10 s, as a precaution: no early expiry had been recorded.

**Fix.** The TTL is 4 s again, and an early expiry fails the test.

**The search for an early expiry.** Under the race detector, with the whole package on four cores, renewals were at most 1.7 s apart. A variant kept the disk full for 10 s before it checked the lease, with 12 to 16 members and their clients on one core. It passed 77 times and failed 11 times.
All failures were in the same few seconds, in six separate processes. Their loops, which were due to end up to 4.8 s apart, ended together, so that core or the machine had stopped for longer than the TTL. A client that is paused for so long sends no renewal, and its lease may expire.

**Tests.** `TestLeaseExpiresOnADiskThatIsFilledRightAfterItsPuts`, `TestExpiryWaitsOnAFullDiskWithoutTheReserve`.
