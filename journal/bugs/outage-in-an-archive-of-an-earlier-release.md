# `--time` inside an outage of release 0.4.0 restored a deleted user

**Found by** the tester of the archive's fixes.

**Cause.** That release records no outages, and its marks look the same after an idle period.

**Fix.** It does record users and tenants at each start and after each change. A segment that has them without a time, and ends over 3 s after its predecessor, counts as an outage for `extract` and `verify`.

**Cost.** In such an archive, `--time` also fails for an idle period that ends with a change of users. The error names the start of that period, which has the same state. An outage in which only leases without keys have changed, and which ends without a restart, remains undetected. So does one whose users were read only in the second segment after it.

**Test.** `TestUntimedUsersOfRelease040MakeALongSegmentAnOutage`.

**Without the fix.** Without `inferOutage`, the test fails, because the time is restored.
