# Peers must support format 3

**Problem.** For peers of 0.1.0 and 0.2.0, disk recovery had a second mode without epochs, selected at nine call sites, and the founding, the status and the handshake had variants.

**Decision.** A member refuses a peer below `version.MinPeerFormat`, and its status names the upgrade steps. Every barrier after the founding carries epochs, also while the stored cluster format is 1 or 2.
The leader raises such a cluster to format 3 without waiting for stopped members, because they can return only with a release that reads it.

Refusing directories below format 3 would have removed more, but a stopped cluster of any release must start. The rules for what such directories lack stay, and so does the way in which their entries are applied.
Handshakes of earlier releases are still read before they are refused, because they are the only evidence that [another cluster serves](explicit-replacement.md).

**Cost.** An upgrade from 0.1.0 or 0.2.0 needs a rolling upgrade to 0.3.0 first, or one restart of all members. `TestEarlierReleaseIsUpgradedOnlyWithAllMembersStopped` runs the refusal and that restart with the released binaries.
