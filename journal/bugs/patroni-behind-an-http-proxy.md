# Behind an HTTP proxy, a closed connection demotes Patroni's primary

**Found by** the connector tester.

**Symptom.** Behind HAProxy in HTTP mode, 4 s without a quorum demoted the primary.

**Cause.** The member closed the connection without a response. HAProxy answered 502, which Patroni does not retry.

**Fix.** The member sends the header and the body of its 503, and closes the connection before the last chunk. Patroni sees a transport error, with or without a proxy.

**Rejected.** Holding the call until Patroni's timeout would take a third of its retry time for each member.

**Cost.** Such a call takes 50 ms longer.

**Test.** `TestMemberWithoutALeaderEndsTheConnectionsOfItsCallers`.
