# A canceled gateway call ended its HTTP/2 connection

**Found by** the transport tester, as a regression of the redirection of gateway clients. It was in no release.

**Symptom.** A client canceled a waiting `Lock`, got GOAWAY, and needed a new connection, which a full member refuses.

**Cause.** A cancellation maps to etcd's timeout error, which the gateway took for its own unavailability. So did the expiry of `Grpc-Timeout`.

**Fix.** A call that its client has canceled, or whose `Grpc-Timeout` has expired, ends no connection.

**Cost.** Such a call does not move its client from a stalled member. The member's own errors still do.

**Test.** `TestCallThatItsClientEndsLeavesItsHTTP2ConnectionOpen`.
