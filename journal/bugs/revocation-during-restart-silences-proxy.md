# A revocation during a restart silenced a watch behind grpc-proxy

- **Found by** the client tester. etcd and release 0.4.0 have it.
- **Symptom.** Two users shared a watch of the proxy. The first lost its role while the member was down, and the second then got neither events nor an error.
- **Cause.** The proxy resumed the watch with the first user's token, and dropped the refusal. Only invalid credentials got a creation and a compaction instead, because a direct clientv3 [could not be told apart](denial-reported-as-compaction.md) at the time.
- **Fix.** Every denial of a proxy's watch with a start revision is a compaction. The proxy checks the permission of a new watch by itself, but [with another token than the stream's](proxy-second-user-false-compactions.md).
- **Cost.** A direct client of grpc-go with the proxy's options, a start revision and no `client-api-version` gets a compaction for a forbidden watch. The denial is in `cancel_reason`, and its next list reports it.
- **Test.** `TestProxyWatchThatResumesAfterARevocationIsCanceledAsCompacted`.
