# An archive lacked the TTLs of new leases while its age was healthy

**Found by** the tester of the archive's fixes.

**How it showed.** With a round trip of 60 ms, 12 s after a burst of 20,000 leases, the age was 1 s. Up to 189 of 200 sampled keys were restored with a lease of 60 s instead of a day.

**Cause.** A segment waited 1 s for the TTLs of its keys and then forgot them, and the head advanced anyway. A listing recorded nothing until it had read every lease, at 1,000 a second. A restore to an earlier point ignored the TTLs in later segments.

**Fix.** The head passes no key whose lease is unread, and no time after the start of the oldest stored read of leases, users and tenants. A segment names its first revision with an unread lease, and a restore takes those leases from the following segments. Leases are read and recorded in batches of 256, eight at a time.

**Cost.** The age is up to 1 s higher, and rises after a start until all leases are read. A member gets up to 512 reads of TTLs at a time from a listing, instead of 64.

**Tests.** `TestKeyIsArchivedOnlyWithItsLease`, `TestAgeIncludesUnreadLeasesUsersAndTenants` and `TestReadOfALeaseCoversOnlyEarlierKeys`.

**Without the fix.** With the head advancing past unread leases and settings, the first two fail with an age that excludes a write. Without the replay of late leases, the first restores a wrong TTL. The third fails if a read also covers later keys.
