# Sessions of package client expired on an unreachable member

**Found by** the tester of clients and connectors.

**How it showed.** With a network that answers by ICMP, 6 to 11 of 30 sessions expired. With endpoints of the form `unix://NAME:PORT`, a pause expired 4 to 10 of 20.

**Cause.** The monitoring connection opens at the first health check, and its failed connect counted as an answer, while the renewals' own connection waited for its keepalive. The fix of [paused members](client-calls-stay-on-paused-member.md) had covered only a check that fails late. In the second case, gRPC's address matched no endpoint, so nothing was monitored.

**Fix.** Checks continue while calls wait in silence. `unix:` is removed from an address like the other schemes.

**Cost.** A slow read leaves a member that refuses new connections.

**Tests.** `TestLeaseLeavesAnUnreachableMember`, `TestMemberAtARelativeSocketIsMonitored`.
