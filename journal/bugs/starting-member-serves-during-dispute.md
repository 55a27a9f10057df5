# A member that started during a hash dispute served

**Found by** the tester of the core. Release 0.4.0 has it.

**How it showed.** A learner that started 3 s into a dispute acknowledged up to 95 Puts, which the suspended voters committed.

**Cause.** Only the member that a client calls checked for a dispute, and a new process first asked the leader after 250 ms.

**Fix.** A suspended leader defers the other members' writes and read indexes, and a member asks as soon as it has a leader.
Reading found two more gaps. A full voter could discard its data, and so its vote, during a dispute. After a restart, an agreement from before the dispute could end the suspension.

A member's estimate of the disputed index could still be too low while it and its leader replayed their logs. So a suspension now also lasts until the member has applied an entry of the current term.
Storing the index was rejected: a forced cluster may never reach it.

One diverged voter can suspend the others until a third hash arrives. That stays: the leader has the same two reports if the third voter is stopped and its own data is wrong.

**Cost.** None outside a dispute.

**Tests.** `TestDisputingLeaderDefersTheRequestsOfOtherMembers` and `TestNoDataIsDiscardedDuringADispute` in `protocol`; `TestOldAgreementDoesNotEndTheSuspensionOfAnEarlierProcess` and `TestAgreementDuringAReplayDoesNotEndTheSuspensionOfAnEarlierProcess` in `divergence`.
