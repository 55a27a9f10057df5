# A connection flood reset probes that had not yet sent their request

- **Found by** [random overload](../random-overload.md): seed 17623101175924431679 in 128 MiB, rounds 10 and 21.
- **Symptom.** `/livez` failed with `connection reset by peer` beside thousands of reconnecting clients. `all-loads` with a CPU quota had such a reset in 3 of 5 runs.
- **Cause.** From reading, there are three. The reserve for probes holds about 15 connections, and a new one replaced the oldest that waited for its client, as a probe does during its TLS handshake.
  If none waited, it replaced the oldest, even if that had not yet had any processor time. And a probe that had got regular memory was closed as unused after 2 s.
- **Fix.** A connection that does not begin like gRPC counts as a probe for 5 s, or until its second request. It is not idle, and is replaced only if the reserve holds nothing else.
  If it waits only for the member, the acceptor waits up to 0.5 s for it. Five later runs of `all-loads` had no reset.
- **Cost.** A flood of HTTP connections can delay the listen queue while `connections` is full.
- **Tests.** `TestSilentConnectionsDoNotDisplaceAProbeThatHasBegun`, `TestProbeThatHasBegunIsIdleOnlyAfterTheProbeDuration` and `TestProbeThatWaitsForTheMemberIsEvictedOnlyAfterItsStartTimeout`.

Probes can still [time out](health-checks-time-out.md).
