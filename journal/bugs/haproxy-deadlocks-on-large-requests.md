# Large requests deadlock a connection through HAProxy

- **Found by** the connector tester.
- **Symptom.** Behind HAProxy 2.6 with HTTP/2 on both sides, Puts of 100 kB to a watched key stopped the connection for good, within 21 rounds. So did a burst of Puts that exceeded its memory. etcd needs about 500 kB.
- **Cause.** That of [the hang after a pause](haproxy-hangs-after-a-pause.md): HAProxy stops reading a connection while one of its streams lacks credit. A request above 16 KiB waited for a WINDOW_UPDATE frame, which waited behind an event.
- **Fix.** Once a proxy's connection has a stream of grpc-go, its initial window holds the largest request, the connection has unlimited credit, and it is not paced.
- **Cost.** Such input is charged on arrival, so a burst beyond its memory is refused, and does not wait in the client. Of 200 concurrent Puts of 1 MB, a member of 2 GiB accepted all, and one of 128 MiB accepted 6 or 7, with a peak RSS of 89 MiB. Before, both hung.
- **Limit.** Other gRPC libraries send `SETTINGS_ENABLE_PUSH` themselves, so their proxy is not recognized. `TestProxiedRequestOfAnotherLibraryNeedsNoWindowUpdate` is expected to fail.
- **Tests.** `TestProxiedRequestNeedsNoWindowUpdateAndIsCharged` and `TestProxiedRequestsBeyondTheirMemoryAreRefused` check the member's part. The deadlock itself needs HAProxy.
