# A revocation ends the allowed watches of its user

**Found by** the Auth, record and connector testers.

**Symptom.** Revoking an unrelated permission opened a held barrier, failed waiting locks, and silenced allowed watches behind grpc-proxy and in npm's `etcd3`.

**Cause.** Every revocation ended all streams of the user. Idle watches then resumed at compacted revisions, or with expired tokens, and those clients drop a refusal.

**Fix.** The sender authorizes each watch again, and cancels only the forbidden ones; a proxy's as compacted. clientv3 drops the reason of a cancellation, so its stream still ends if it has a forbidden watch, after [its progress](ended-stream-opens-barriers.md).

**Cost.** A stream completes the revision that it has begun, which was written before the revocation. A direct client with grpc-proxy's watch options sees a compaction in place of `PermissionDenied`, once.

**Test.** `TestRevocationCancelsForbiddenWatchesWithoutEndingTheirStream`, `TestIdleWatchesOfClientV3OutliveAuthChangesAfterACompaction`, `TestForbiddenWatchOfAProxyIsCanceledAsCompacted`.
