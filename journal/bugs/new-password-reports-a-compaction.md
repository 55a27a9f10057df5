# A new password ends a watch as compacted

**Found by** the tester of the watch fixes. It was a regression of [an earlier fix](revocation-ends-allowed-watches.md), and in no release.

**Symptom.** A clientv3 watch with `WithPrevKV` and `WithProgressNotify` ended with `ErrCompacted` after its user's password was set again, or after `auth disable` and `auth enable`. Nothing was compacted, and the watch was allowed.

**Cause.** Those are the options of grpc-proxy, whose forbidden watches were canceled as compacted, also if only their token had become invalid.

**Fix.** A denial other than `PermissionDenied` ends a stream of clientv3. A direct client resumes with a new token. The proxy resumes with the old one, and only then gets the compaction.

**Cost.** The proxy's clients learn of an invalid token one resumption later. A real loss of permission was [fixed later](denial-reported-as-compaction.md).

**Test.** `TestDirectWatchWithTheOptionsOfAProxyOutlivesItsToken`.
