# A client drops the cancellation of a forbidden watch

- **Found by** the connector tester.
- **Symptom.** After a password change, a watch of python3-etcd3 got neither events nor an error. After a revocation, clientv3 with a stream interceptor closed its channel without the denial. Neither was in a release.
- **Cause.** The member ended the stream only for a recognized clientv3, and canceled the watch for all others. etcd cancels a running watch only as compacted, so libraries need not handle another reason.
- **Fix.** The stream ends unless the library is known to report a cancellation, as jetcd and npm `etcd3` do. python3-etcd3 also ignores a refusal, so the denial of its only watch, `--max-watchers` and a lack of memory end a stream of grpc-python. Beside running watches, a denial is etcd's refusal and then a cancellation as compacted.
- **Failed attempt.** Every denial ended that stream, and with it the running watches, which python3-etcd3 does not resume.
- **Cost.** Other raw gRPC clients must resume their allowed watches. A program that reads etcd's refusal with grpc-python gets the same error as the stream's status instead, if it has no other watch. Otherwise python3-etcd3 reports a compaction, and only the next read shows the denial.
- **Tests.** `TestClientV3WithAnInterceptorGetsItsDenial`, `TestForbiddenWatchOfPythonEndsItsStream`, `TestWatchOfPythonAboveTheLimitEndsItsStream`, `TestDeniedNewWatchOfPythonEndsItsStream`, `TestDeniedNewWatchOfPythonLeavesItsOtherWatchesRunning`.
