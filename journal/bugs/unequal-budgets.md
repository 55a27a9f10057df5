# Larger members took a small member over its budget

**Found by** the tester of known faults.

**Symptoms:** beside members of 24 GiB, one of 128 MiB reached 711 MiB on a Put of 140 MiB that was made while it was stopped, and exceeded its budget on 1.4 million leases.

**Cause:** request limits traveled only in the handshake, so a restarted proposer did not know that of a stopped member. The lease limit was that of the receiving member alone.

**Fix:** from format 3 on, each member publishes its request limit and its budget in the cluster state. A request must fit every member, and one that has stated no limit is assumed to have the smallest budget.
Grants stop at the limit of the lowest published budget. Assuming the smallest budget there too would refuse the grants of a large cluster whenever a member has been added and not started.

The first fix published only the limits of requests and leases. A tester then killed a paused small member with 41 keys of 1.5 MB, because it could raise `NOSPACE` only after applying them.
Now the size of a key must fit the smallest budget too, and the receiving member estimates the smallest member's [table metadata](index-table-metadata.md) from its own tables.

**Cost:** one log entry when a member's limits change. Requests above 5 MiB are refused while an added member has not started.

A member that joins or restarts with too small a budget needed [a further fix](budget-below-existing-data.md).

**Tests:** `TestUnequalRequestLimitsBlockNoWrite`, `TestSmallestMemberLimitsLeasesAndKeys` and `TestLargerStoreRefusesKeysBeforeAReplicaIsFull`.
