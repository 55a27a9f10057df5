# A paused gateway watch over HTTP/2 loses its eviction

**Found by** the HTTP/2 tester.

**Symptom.** A client that stopped reading its socket for 40 s got a closed connection instead of its last delivered revision.

**Cause.** net/http closed a connection that accepted nothing for 10 s, and the eviction follows after 30 s.

**Fix.** That timeout is now the 10 minutes for which every stalled connection is kept. The stall rule still closes one whose memory others need.

**Cost.** A connection that does not read a probe's response stays open for as long, within its reservation.

**Test.** `TestHTTP2WatchThatStopsReadingItsSocketIsEvictedWithItsLastRevision`.
