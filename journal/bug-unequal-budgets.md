# Larger members took a small member over its budget

**Found by** the tester of known faults.

**Symptoms:** beside members of 24 GiB, one of 128 MiB reached 711 MiB on a Put of 140 MiB that was made while it was stopped, and exceeded its budget on 1.4 million leases.

**Cause:** request limits traveled only in the handshake, so a restarted proposer did not know that of a stopped member. The lease limit was that of the receiving member alone.

**Fix:** from format 3 on, each member publishes both limits in the cluster state. A request must fit every member, and one that has stated no limit is assumed to have the smallest budget.
Grants stop at the lowest published limit. Assuming the smallest budget there too would refuse the grants of a large cluster whenever a member has been added and not started.

**Cost:** one log entry when a member's limits change. Requests above 5 MiB are refused while an added member has not started.

**Not fixed:** a member that joins or restarts with a smaller budget than the existing entries and leases need still takes them.

**Tests:** `TestUnequalRequestLimitsBlockNoWrite` and `TestSmallestMemberLimitsTheLeases`.
