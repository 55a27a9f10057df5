# A member that started during a hash dispute served

**Found by** the tester of the core. Release 0.4.0 has it.

**How it showed.** A learner that started 3 s into a dispute acknowledged up to 95 Puts, which the suspended voters committed.

**Cause.** Only the member that a client calls checked for a dispute, and a new process first asked the leader after 250 ms.

**Fix.** A suspended leader defers the other members' writes and read indexes, and a member asks as soon as it has a leader.
Reading found two more gaps. A full voter could discard its data, and so its vote, during a dispute. After a restart, an agreement from before the dispute could end the suspension.

**Cost.** None outside a dispute.

**Tests.** `TestDisputingLeaderDefersTheRequestsOfOtherMembers` and `TestNoDataIsDiscardedDuringADispute` in `protocol`; `TestOldAgreementDoesNotEndTheSuspensionOfAnEarlierProcess` in `divergence`.
