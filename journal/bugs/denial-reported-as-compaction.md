# A direct client's denial is reported as a compaction

**Found by** the tester of the watch fixes. It was a regression of [an earlier fix](revocation-ends-allowed-watches.md), and in no release.

**Symptom.** A clientv3 watch with `WithPrevKV` and `WithProgressNotify` ended with `ErrCompacted` when it lost its permission. So did kube-apiserver's watches above `--max-watchers`.

**Cause.** Those are the options of grpc-proxy, which drops every other error.

**Fix.** grpc-proxy 3.5 to 3.7 replaces the interceptors of its clientv3, and so sends no `client-api-version`. A stream with that metadata is direct, and gets the denial whatever its options.
Earlier fixes had assumed that the proxy sends it. For the same reason the proxy lacked the [rules for unchanged keys](idle-range-watch-resumes-as-compacted.md), which it now gets.

**Failed attempt.** A claim with the auth revision of a token's login, because clientv3 logs in before it resumes and the proxy does not. It covered only some streams.
Its test with the real proxy passed without that claim, which showed the missing metadata.

**Cost.** A program that embeds the proxy's package with an unchanged clientv3 counts as direct, and its proxy drops the denial.

**Tests.** `TestForbiddenDirectWatchWithTheOptionsOfAProxyGetsItsDenial`, `TestDirectWatchWithTheOptionsOfAProxyIsRefusedAboveTheLimit`, `TestRevocationDoesNotSilenceAWatchBehindAProxy`, `TestWatchOfAnUnchangedRangePassesACompactionBehindAProxy`.
