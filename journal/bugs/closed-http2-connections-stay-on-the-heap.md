# Closed HTTP/2 connections of the gateway stayed on the heap

**Found by** a flood that checked [concurrent requests](gateway-requests-wait-on-http2.md).

**Symptom.** After five floods of 200 connections, the pools were empty and the heap still had 84 MB. A member of 128 MiB reached 132 MiB.

**Cause.** Two timers referred to net/http's state of a connection. net/http restarts its idle timer, of one minute, when a connection closes with an open stream.
And the member set a write deadline of 10 minutes at the end of each call, which net/http never stops if the client has already reset the stream.

**Fix.** HTTP/2 has its own `http.Server` without an idle timeout, and the member stops its own timer for the last write. The same floods then took at most 76 MiB.

**Cost.** An idle HTTP/2 connection now stays open until the member refuses new ones, as a gRPC connection does.

**Test.** `TestClosedHTTP2ConnectionIsGarbage`.
