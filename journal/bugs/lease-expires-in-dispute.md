# Leases expired while a dispute refused their renewals

**Found by** a reading of the [fix for disputes](disputed-data-served.md). No release had it.

**How it showed.** The members refused all clients, and the leader deleted the keys of every lease whose TTL was shorter than the dispute. The backups that the operator then takes lacked them too.

**Cause.** Expiry did not know of the suspension.

**Fix.** A suspended leader expires nothing. Afterwards it restarts every timer, as a new leader does.

**Cost.** An abandoned lease lasts for the dispute and one more TTL.

**Tests.** `TestDisputeExpiresNoLeaseAndEndsWhenTheOperatorConfirmsACopy` in `divergence`; `TestLeaseGetsItsFullTTLAfterASuspension` in `lease`.
