# With a password and two endpoints, a watch never leaves a failed member

**Found by** the connector tester.

**Symptom.** Half of 20 watches got neither an event nor an error for 45 s.

**Cause.** clientv3 logs in before each stream. In a round robin of two, every login ended on the healthy member, and so every stream reached the other.

**Fix.** A delayed or stalled member resets a watch stream that has a token with `REFUSED_STREAM`. gRPC repeats it on the next connection, without a login. A renewal stream with a token, which gRPC does not repeat, gets GOAWAY.

**Rejected.** GOAWAY for watches would delay every new connection for as long as the fault lasts, and hide that a `hasleader` watch keeps returning.

**Cost.** The client's log lacks the cause. A client with a fixed token and one endpoint cannot open a watch while that member is delayed.

**Test.** `TestCallsWithAPasswordLeaveAMemberWithAHungDisk`.
