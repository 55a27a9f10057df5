# Through grpc-proxy, a watch from the compaction revision was cancelled

- **Found by** the clients tester.
- **Symptom.** After two Puts of a key and a compaction at the second, a watch from that revision ended as compacted, although it had no `prev_kv`.
- **Cause.** The proxy adds `prev_kv` to every watch, and a member [cancels such a watch on purpose](../kubernetes.md#the-suite-requires-a-watch-to-fail).
- **Fix.** A [recognized proxy](proxy-silent-after-eviction.md) gets the previous value, which the store keeps until `Defragment`.
- **Rejected.** Omitting the value after `Defragment`: a client of the proxy may have asked for it.
- **Cost.** None.
- **Test.** `TestProxyDeliversTheCompactionRevision`.
- **Later.** A watch that preceded the proxy's watch of `__lostleader` was still cancelled, until [the later eviction rule](../watch-eviction.md) identified the proxy by each request.
