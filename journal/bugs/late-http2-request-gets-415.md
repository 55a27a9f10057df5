# An HTTPS gateway client gets status 415 for good

**Found by** the HTTP/2 tester and the record tester.

**Symptom.** A Go client's first request timed out during a pause of 1 s, and left an unused HTTP/2 connection in its pool. Every later call on it got `415 Unsupported Media Type`.

**Cause.** A TLS connection without a request for 5 s is served as gRPC, because some gRPC clients wait for the server's SETTINGS.

**Fix.** A request that is not gRPC on such a connection gets GOAWAY and `REFUSED_STREAM`, so its client repeats it on a new connection.
Serving the connection as HTTP instead would only move the bug to gRPC clients and proxies that also offer HTTP/1.1.

**Cost.** One more handshake for that client.

**Test.** `TestLateFirstRequestOfHTTP2IsRepeatedOnANewConnection`.
