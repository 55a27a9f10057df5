# Writes through several members, or across a restart, exceeded a quota

**Found by** the tester of Auth (several members) and the tester of the access fixes (a restart).

**How it showed.** Each member granted the remaining space of a prefix. A member that crashed after filling a prefix let 200 waiting Puts fill it again.

**Cause.** Only the receiving member checked the quota, against its last measurement and the reservations of its own process.

**Fix.** From format 5, apply counts the bytes by which Puts grow each prefix with a quota. A Txn carries an allowance: the count at its member's measurement plus the space that was left then. Apply rejects a Txn that takes the count beyond it, and the member measures and decides again.
Keeping the size itself in apply was rejected: it would have to count a whole prefix at `tenant set` and after each large deletion, while all writes wait. Counting whole Puts was rejected too, because overwrites through the leader would starve those through followers.

**Cost.** A Put under a quota has about 10 more bytes and the tenant's name in the log, and one that grows its key updates a row. Near the quota, a write can take several log entries; it is refused after 32. Clusters in format 4 keep the old behavior.

**Tests.** `TestWritesThroughSeveralMembersStayWithinTheQuota`, `TestOverwriteAfterADeletionStaysWithinTheQuota` and `TestAllMembersOverwriteAFullPrefix` in `tenant/limits`.
