# New connections were refused for memory that stalled lists or caches held

**Found by** the gateway's test of 150 stalled Ranges, and a run with 15,708 idle clients that refused 321 connections below their pool's limit.

| Cause | Fix | Test |
|---|---|---|
| The stall rule ignored the pool of connections, so stalled lists kept new clients out until a call needed their memory | A refused connection makes `read_streams` and `list_send` contended, if their release would make room for it | `TestStalledListsYieldToConnectionsOnlyIfThatMakesRoom` |
| A gateway call on the reserve for probes got status 503 at once | It waits up to 30 s for a regular charge, unless connections and watches leave no room. The newest wait, in half of the reserve | `TestNewClientIsServedBesideStalledRanges` |
| A pool's limit counts the caches as free, but an acceptor did not wait for their eviction | It waits 250 ms. After a timeout none waits for 5 s, because probes are in the same backlog | `TestNewConnectionWaitsForTheEvictionOfCaches`, `TestAcceptorsDoNotKeepWaitingForCachesThatCannotShrink` |

The third cause gives the symptom of the idle clients, but that run was not repeated. Calls that held shared memory only while those clients connected would explain it too, and that refusal is correct.

**Cost.** A flood of connections now also ends lists that have stalled for `--list-stall-timeout`. A new gateway client beside lists that are read slowly gets its 503 after 30 s instead of at once.

**Limits.** A gRPC connection is still closed, and is admitted when it reconnects. A gateway connection on a Unix socket does not wait.
