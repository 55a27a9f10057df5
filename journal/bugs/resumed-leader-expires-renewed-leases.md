# A leader that resumed from a pause expired leases whose renewals it had not read

- **Found by** a developer, by reading the expiry loop.
- **Symptom.** A sole voter was stopped across a lease's deadline. The renewal had been in its socket for half a TTL, and got a TTL of 0.
- **Cause.** The check for expiry was due at once after the pause, and ran before the connections were read. A pause that causes an election is safe, because the new term restarts every timer.
- **Fix.** A check that wakes late sleeps again for as long as it was late, up to an election timeout.
- **Rejected.** A clock that stops with the process: expiry on a starved leader would have no bound.
- **Cost.** After a pause, expiry is up to one election timeout later.
- **Test.** `TestResumedLeaderReadsRenewalsBeforeItExpiresLeases`.
