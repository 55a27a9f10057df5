# A restart opens barriers behind grpc-proxy or an interceptor

- **Found by** the connector tester.
- **Symptom.** After a compaction and a rolling restart, 10 of 10 clients passed a held barrier, as with etcd.
- **Cause.** The rules for [idle watches](../../docs/watches.md#idle-watches) applied only to streams with `client-api-version`. clientv3 adds that in its stream interceptor, which grpc-proxy and `grpc.WithStreamInterceptor` replace.
- **Fix.** They apply to every stream of grpc-go.
- **Cost.** A raw grpc-go client can get an unrequested progress notification before a stream ends, and its watch of unchanged keys passes a compaction.
- **Test.** `TestIdleWatchOfAnyGoClientGetsItsProgressAndResumes`.
