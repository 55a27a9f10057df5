# A few clients can take most of the room for connections

**Found by** a review of the accepted limits.

**Cause.** A client may hold as much of `watch_streams` as it leaves available, so four take nearly all shared memory. Only 1/32 of that is kept for connections.

**Rejected attempt.** Each pool of streams or watches borrowed at most as much as it left for connections. That passes the test, but halves what one client can have on an otherwise empty member,
so a proxy or an API server that fits today would be refused. And the same clients then take most of the rest with watches. These counts are from the ledger of 128 MiB, which has room for 463 connections:

| | Watches of one client | Its streams | Connections beside four clients with streams | With watches too |
|---|---|---|---|---|
| **Today** | 10,849 | 1,854 | 58 | 33 |
| The attempt | 5,473 | 935 | 260 | 153 |

**Open.** The ledger cannot tell a leak from a large client. In 2 GiB, four such clients leave room for 777 of 16,593 connections.
Ending streams for new connections would make idle watches resume, possibly as compacted.

**Test.** `TestIdleStreamsOfAFewClientsLeaveRoomForConnections` is expected to fail.
