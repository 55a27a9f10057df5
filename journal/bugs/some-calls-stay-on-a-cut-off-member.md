# Some calls of clientv3 are not sent on from a cut-off member

**Found by** the connector tester.

**Symptom.** With three endpoints, 20 to 40% of `GetStream`, `MemberList` and `KeepAliveOnce` calls failed.

**Cause.** `isRedirectable` named nine methods.

**Fix.** It covers the KV, Lease and Auth services and `MemberList`; Lock and Election calls use the same check. `GetStream`, which clientv3 never repeats, gets GOAWAY and `REFUSED_STREAM`, but only once an election would have ended. `KeepAliveOnce` repeats forever, so it is refused only until its connection has kept returning for the request timeout.

**Cost.** `GetStream` with one endpoint fails after about 3 election timeouts of a fault, instead of the request timeout. `KeepAliveOnce` with one endpoint takes one request timeout longer to fail, and a client that calls it in a tight loop can still see a failure.

**Test.** `TestEveryMethodLeavesAMemberThatCannotServe`, `TestKeepAliveOnceFailsIfItsOnlyMemberIsCutOff`.
