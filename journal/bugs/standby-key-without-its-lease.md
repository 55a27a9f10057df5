# A standby could get a key without its lease

- **Found by** a developer, by reading.
- **Symptom.** The copy sent a leased key, and never its lease, so nothing would expire that key after a forced promotion.
- **Cause.** A listed lease counted as copied even if its TTL was never read, because the lease ended or the source was lost first.
- **Fix.** Such a lease stays marked as absent, and its first key adds it.
- **Cost.** One flag for each lease in the command's memory. Such a lease starts with the spooled or the provisional TTL, and can exist in the standby until the listing after its end.
- **Test.** `TestKeyGetsItsLeaseAfterAListingThatCopiedNoTTL`.
- **Without the fix.** If a listed lease is never marked as absent, the test fails.
