# A silent etcd counted as stopped

**Found by** the migration tester, and the tester of leads. Release 0.4.0 has it.

**How it showed.** The target served while etcd still renewed leases after SIGTERM, or while members that were paused, distant or advertised at a wrong address could answer stale reads.

**Cause.** A member counted as stopped if a new `Status` call had no answer within 500 ms.

**Fix.** Every member must answer on a stream before the fence. It has stopped once that stream has closed and its endpoint refuses connections. A timeout leaves the decision to the operator.

**Cost.** After SIGTERM, writes pause for the 7 s that etcd serves its streams. A lost member must be removed before the cutover, and a stop that powers machines off must be followed by `promote`.

**Tests.** `TestTargetServesOnlyAfterAStoppingEtcdHasClosedItsStreams`, `TestPausedEtcdDoesNotCountAsStopped` and `TestCutoverNeedsAnAnswerFromEveryEtcdMember` in `test/migration`.
