# After an eviction, watches behind grpc-proxy were silent

- **Found by** the clients tester.
- **Symptom.** After a pause of the proxy of 40 s, its watches got no events and no error, and neither did new watches of the same ranges.
- **Cause.** An eviction is `ResourceExhausted`, which clientv3 passes to its caller. The proxy drops every response that has no events and no `compact_revision`,
  and keeps its clients on the ended watch. It drops [the refusal of a single watch](proxy-drops-refusal.md) in the same way.
- **First fix.** A connection that has created the proxy's watch of `__lostleader` is marked until it closes. Its streams end with `Unavailable` after an eviction, and its clientv3
  resumes. That watch is on only one connection, so members keep ending its stream, and clientv3's round robin takes it to the others.
- **Failed attempt.** The first fix looked for a running watch of exactly that key at the time of the eviction. It missed a proxy with several endpoints, one with `--namespace`, which prefixes
  the key, and one whose member had lost its leader and had ended that watch. Ending every stream with such a watch restarted all clients' watches when one proxy stood behind another.
- **Rejected.** `Unavailable` for all: no caller of clientv3 would learn its last delivered revision. A cancellation with `compact_revision` before the status: the
  proxy forwards it, but it is false, and hides the status from other callers. Recognizing the options of the proxy's watches: other programs use the same.
- **Cost.** Each proxy adds a Watch call that ends with `Unavailable` every 0.6 s, and 16 for each new connection. The period was at first 20 s, on the wrong guess that the proxy ends its clients' `hasleader`
  watches when that stream reaches a member without a leader. The program looks for `hasleader` in the outgoing metadata, so it never does: such a watch outlasted 12 s without a leader.
- **Its gap.** A connection that a running proxy with several endpoints opens is unrecognized until the stream reaches it, typically for 0.6 s per endpoint. The bug remains if the proxy's watches move there and it
  then stalls, both within that time. Until the visit, the connection carries only requests that any clientv3 program can send, and such a program must get the error.
- **Final fix.** Under [the later eviction rule](../watch-eviction.md), the options of a watch identify the proxy after all, and its streams are not evicted.
- **Test.** `TestProxyContinuesAfterAStall` and `TestProxyContinuesAfterAStallOnANewConnection`.
