# Without a write in the cluster, `Mirror` made no periodic commit

- **Found by** the clients tester.
- **Symptom.** A program that used commits as a sign of liveness got none in 25 progress intervals. Its view was right.
- **Cause.** The watch starts after the current revision, and Levee and etcd drop the progress requests of such a stream.
- **Fix.** Until its position first advances, the stream also asks for a watch of an empty range in each interval. The refusal has the server's revision, and `Mirror` commits again if that is its own.
- **Rejected.** Answering the progress request: it would differ from etcd, and not help a `Mirror` of etcd. Committing on a timer: that would also happen while the member is silent.
- **Cost.** One more small request per interval in an idle cluster. grpc-proxy's refusal has no revision, and it forwards no progress request.
- **Test.** `TestMirrorOfAnIdleClusterKeepsCommitting`.
