# Package `client` skips events on an older etcd

**Found by** the connector tester.

**Symptom.** Watches that were catching up on etcd 3.4.23 or 3.5.7 lost most of their events, without an error, when etcd restarted.

**Cause.** Those releases answer a progress request at once with the current revision. `Watch` passed that answer to clientv3 when the stream failed, and `Mirror` committed it.

**Fix.** The package requests progress only from a server that is known to order it. Levee says so in the stream's header. Without that header, `Watch` sends no request, and `Mirror` decides by the version in `Status`.

**Cost.** On etcd, grpc-proxy and Levee 0.4.0, an idle `Watch` resumes as with clientv3 alone. A `Mirror` calls `Status` there once for each stream. The minimum etcd versions are kube-apiserver's, and were not tested one by one.

**Test.** `TestEarlyProgressOfAnOlderEtcdSkipsNoEvent`.
