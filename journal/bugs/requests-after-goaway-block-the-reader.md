# Canceled gateway requests stalled the other writes of their HTTP/2 connection

**Found by** the transport tester, as a regression of allowing concurrent HTTP/2 requests. It was in no release.

**Symptom.** In 128 MiB, a client canceled some Ranges, and its concurrent Txns failed after 10 s with `the request body did not arrive`.

**Cause.** A cancellation [caused a GOAWAY](canceled-call-ends-http2-connection.md). net/http ignores later requests, so no handler ended their charge. The reader waited for that memory, and read no bodies.

**Fix.** A cancellation causes no GOAWAY, and after any response with `Connection: close` the reader neither charges nor waits for new requests.

**Cost.** None.

**Test.** `TestHTTP2RequestsAfterAGoAwayDoNotBlockTheReader`.
