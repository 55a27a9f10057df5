# A few clients can take most of the room for connections

**Found by** a review of the accepted limits.

**Cause.** A client may hold as much of `watch_streams` as it leaves available, so four take nearly all shared memory. Only 1/32 of that is kept for connections.

**Open.** No fix was built. A lower share would refuse the watches of a proxy or an API server, which has few connections, on an otherwise empty member.
Ending streams for new connections would make idle watches resume, possibly as compacted.

**Test.** `TestIdleStreamsOfAFewClientsLeaveRoomForConnections` is expected to fail.
