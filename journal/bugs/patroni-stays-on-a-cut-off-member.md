# One cut-off follower makes Patroni demote its primary

**Found by** the connector tester.

**Symptom.** The primary's Patroni stayed on a follower without peer links, and demoted PostgreSQL. When the links returned, it overwrote the leader key from its old cache, and 100 committed rows were lost.

**Cause.** The member answered a renewal with 503 after 3.0 s. Patroni moves only after a transport error or its own timeout of 3.3 s. Its watch stayed silent, and its serializable reads succeeded.

**Fix.** For Patroni's `User-Agent`, a call that fails with `Unavailable` closes the connection without a response. A delayed member refuses its reads and writes at once, and one without a leader ends its watch.
A cancelled or refused watch, as at a tenant's limit, would leave the same old cache, so its response ends too.
Other HTTP clients keep the error, with `Connection: close`: closing without a response would hide the cause from `curl`, and etcd3gw never resumes a watch.

**Cost.** Patroni logs a transport error instead of the cause.

**Test.** `TestMemberWithoutALeaderEndsTheConnectionsOfItsCallers`, `TestCanceledWatchOfPatroniEndsItsResponse`, and `make patroni-test`.
