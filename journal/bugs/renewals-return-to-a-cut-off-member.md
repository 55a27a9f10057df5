# A cut-off follower expires renewed leases of 5 s

**Found by** the tester of known bugs.

**Symptom.** 6 to 9 of 200 renewed leases expired while one follower of three was cut off.

**Cause.** clientv3 waits 0.5 s after a failed renewal stream, and then returns to the same member one time in three. The member ended that stream only at its next sample.

**Fix.** A cut-off member refuses new renewal streams at once. When it ends a pending renewal, it sends GOAWAY and delays new gRPC connections for 1 s, so the client's next attempt has only the other members.

**Failed attempts.** The prompt refusal alone left 1 to 5 expiries. `REFUSED_STREAM` did not help: clientv3 calls the stream's `Context`, which disables grpc-go's repetition.

**Cost.** In an election of over a second, each client with a pending renewal reconnects once, and a client with one endpoint waits up to 1 s for that.

**Test.** `TestMemberWithoutALeaderRedirectsAPendingRenewal`, `TestRedirectedConnectionKeepsItsCallsAndIsNotReplacedAtOnce`.
