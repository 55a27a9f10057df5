# Peers and commands need format 5

**Problem.** Code for peers of 0.3.0 and 0.4.0 stood in the protocol, the API, leases, tenants, locks and both copy commands: a second rule for leaving a full leader,
a capacity call, short hash reports, a filter for the events of an old standby, and about 25 checks of the applied format before a request.

**Decision.** A member refuses a peer below `version.MinPeerFormat`, which is 5, and its status names the upgrade steps. The leader raises an older cluster to format 5 without waiting
for stopped members, because they can return only with a release that reads it. A member serves clients only after it has applied that format, so no request path checks it.
`levee migrate` and `levee backup` identify a cluster with an action that members before 0.5.0 refuse. Without that, the removal of the filter would have let them archive a reload as history.

**What stays.** A stopped cluster of any release must start, and its log must replay alike. So the format branches of apply and of the store stay, as do the rules of disk recovery for
what old directories lack. Handshakes of earlier releases are still read before they are refused, because they are the only evidence that [another cluster serves](explicit-replacement.md).
One before format 3 lists no voters, and now counts as dialing a voter: that suspends a restore at a former learner's address, which is the safe error.
`pollRequest.ChecksRecordedBarrier` is still sent, because 0.5.0 reads it. The tests still build all released binaries, to write clusters that this build then opens.

**Wrong guess.** A member of a cluster without epochs recovered once at the upgrade to format 5, for which every member had to run. That upgrade no longer waits for anybody, so two of three
members of 0.2.0 then stopped serving. The recovery now follows the first upgrade above `MinPeerFormat`.

**Cost.** An upgrade from before 0.5.0 needs a rolling upgrade to 0.5.0 first, or one restart of all members. `TestEarlierReleaseIsUpgradedOnlyWithAllMembersStopped` runs the refusal and that restart with the four earlier binaries.
