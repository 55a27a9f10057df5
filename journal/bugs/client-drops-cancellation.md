# A client drops the cancellation of a forbidden watch

- **Found by** the connector tester.
- **Symptom.** After a password change, a watch of python3-etcd3 got neither events nor an error. After a revocation, clientv3 with a stream interceptor closed its channel without the denial. Neither was in a release.
- **Cause.** The member ended the stream only for a recognized clientv3, and canceled the watch for all others. etcd cancels a running watch only as compacted, so libraries need not handle another reason.
- **Fix.** The stream ends unless the library is known to report a cancellation, as jetcd and npm `etcd3` do. python3-etcd3 also ignores a refusal, so the denial of a new watch, `--max-watchers` and a lack of memory end a stream of grpc-python.
- **Cost.** Other raw gRPC clients must resume their allowed watches. A program that reads etcd's refusal with grpc-python gets the same error as the stream's status instead.
- **Tests.** `TestClientV3WithAnInterceptorGetsItsDenial`, `TestForbiddenWatchOfPythonEndsItsStream`, `TestWatchOfPythonAboveTheLimitEndsItsStream`, `TestDeniedNewWatchOfPythonEndsItsStream`.
