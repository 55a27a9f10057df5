# Gateway requests on one HTTP/2 connection waited for each other

**Known** as a difference from etcd. A client with one connection got no answer while it had a watch open.

**Cause.** The member allowed one stream, because only the connection was charged for net/http's memory.

**Fix.** It allows 250. Each concurrent request after the first is charged like another connection, or gets status 503. It is also another client of the ledger, so a stalled
response loses its memory to a later request of the same connection, and only its stream is reset.
net/http starts a handler without asking, and answers malformed requests by itself. So the reader charges each request from its HEADERS frame, and stops while that finds no memory.

**Cost.** A response over HTTP/2 has no `Content-Length`, because it is flushed while it has its charge. In a full member, a malformed request delays the next one of its connection by 10 s.
200 connections with 250 unread, malformed or reset requests each took a member of 128 MiB to at most 76 MiB.

**Tests.** `TestRequestSharesTheHTTP2ConnectionOfAWatch`, `TestConcurrentWritesShareAnHTTP2ConnectionWithTheirWatch`, `TestStalledRangesLoseOnlyTheirStreamsOfAnHTTP2Connection`,
`TestHTTP2RequestsAreChargedBeforeTheirHandlersRun` and `TestHTTP2RequestWithoutMemoryWaitsForThePreviousOne`.
