# An archive's outage ended with its segment, not with the next reads

**Found by** the tester of the archive's fixes.

**How it showed.** With `--interval 30s`, a pause of 4 s made `--time` fail for 29 s.

**Cause.** An outage lasted until its segment's end. Ending the segment at the first mark is too early: a time just after it can have the users from before the outage.

**Fix.** Segments keep `outage_time` until leases, users and tenants are read again, and the segment then ends at once.

**Failed attempt.** That alone left the outage at 29 s. The listing of leases that had waited through the pause counted as 4 s of work, so the next one followed after 40 s. Its work is now at most that of the previous listing, and 5 µs for each lease.

**Cost.** An outage is up to 1 s longer, and after a restart it includes the read of all leases.

**Tests.** `TestOutageEndsOnceTheSettingsAreReadAgain` and `TestOutageDuringAListingDelaysNoLaterOne`.

**Without the fix.** If the outage ends with its segment, the first test fails in both cases. If the whole listing time counts, the second gets a delay of a minute.
