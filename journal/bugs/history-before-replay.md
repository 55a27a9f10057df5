# A second cluster was accepted while it replayed its log

**Found by** a developer, when an unrelated change of the simulation's timing failed one seed.

**How it showed.** A founder that had served a second cluster from an old disk lost power. It connected to the real cluster before it had replayed its log, and the handshake accepted it.

**Cause.** The handshake's history ended at the applied entry. After a power loss that is the last flushed one, which can precede the point at which the two logs differ.

**Fix.** The history extends to the stored commit index. It costs nothing, and changes no format.

**Test.** `TestScenarios/second_cluster_reboots_and_connects_before_it_has_replayed_its_log` in `consensus/protocol`.
