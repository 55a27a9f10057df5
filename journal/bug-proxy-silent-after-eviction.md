# After an eviction, watches behind grpc-proxy were silent

- **Found by** the clients tester.
- **Symptom.** After a pause of the proxy of 40 s, its watches got no events and no error, and neither did new watches of the same ranges.
- **Cause.** An eviction is `ResourceExhausted`, which clientv3 passes to its caller. The proxy drops every response that has no events and no `compact_revision`,
  and keeps its clients on the ended watch.
- **Fix.** In part. A connection that watches `__lostleader` is the proxy, and is evicted with `Unavailable`, after which its clientv3 resumes. With several
  endpoints, that watch is on only one member, and the others cannot tell the proxy from any caller of clientv3. That case is open.
- **Rejected.** `Unavailable` for all: no caller of clientv3 would learn its last delivered revision. A cancellation with `compact_revision` before the status: the
  proxy forwards it, but it is false, and hides the status from other callers. Recognizing the options of the proxy's watches: other programs use the same.
- **Cost.** None for other clients.
- **Test.** `TestProxyWithOneEndpointResumesAfterAnEviction`. `TestProxyWithSeveralEndpointsResumesAfterAnEviction` shows the open part.
