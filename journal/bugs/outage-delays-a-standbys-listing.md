# An outage during a listing of leases delayed a standby's next one by 30 s

- **Found by** a developer who looked for the [archive's mistake](outage-ended-with-its-segment.md) in the standby.
- **Symptom.** A proxy held one listing for 3 s. The next followed after 30 s instead of 1 s, and until then the standby got no new lease, user or tenant.
- **Cause.** The pause after a listing is ten times its duration, which included the wait for the source.
- **Fix.** The pause follows the shorter of the last two listings, also for the listings of a spool.
- **Cost.** The first slow listing is followed by another after 1 s. Outages during two consecutive listings still count as work.
- **Test.** `TestOutageDuringAListingDelaysNoLaterOne` in `internal/transfer/follow`.
