# Behind grpc-proxy, a second user keeps its watch after a revocation

- **Found by** the tester of the watch fixes. etcd and release 0.4.0 have it.
- **Symptom.** A user lost its only role, and its watch through the proxy got a write that was made 2 s later.
- **Cause.** The proxy checks a user's permission only when it creates the watch. It sends the watch with the token of [the user who opened its stream](proxy-second-user-false-compactions.md), who could still read the key.
- **Open.** Nothing on the stream names the second user, so the member cannot tell which watches a revocation forbids. Ending the stream does not help: the proxy resumes with the same token.
  Cancelling every proxy's watches as compacted at any revocation would make all their clients list again, and was not tried. The documents state the exception.
- **Test.** `TestRevocationEndsTheWatchOfASecondUserBehindAProxy` is expected to fail.
