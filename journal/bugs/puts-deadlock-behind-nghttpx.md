# Large Puts deadlocked behind nghttpx

- **Found by** the client tester. Release 0.4.0 has it, and etcd does not.
- **Symptom.** With nghttpx 1.52, 55 to 187 of the concurrent Puts of 1 MB waited for their whole timeout.
- **Cause.** The member [recognized a proxy](haproxy-deadlocks-on-large-requests.md) only by `SETTINGS_ENABLE_PUSH`, which nghttpx does not send. So it withheld credit from requests that waited for memory.
  By inference, their bytes filled the window of the client's connection to the proxy, and the admitted requests never arrived.
- **Fix.** A `Via` or `X-Forwarded-Proto` header also shows a proxy, for every gRPC library. `X-Forwarded-For` does not, because grpc-gateway adds it to direct calls.
- **Cost.** As behind HAProxy, a burst beyond the member's memory is refused, and does not wait in the client.
- **Test.** `TestProxyIsRecognizedByItsHeaders`.
