# Behind grpc-proxy, a member's crash ended `Mirror`

- **Found by** the clients tester.
- **Symptom.** `Mirror` returned `the server canceled the watch`, with the text of an `Unavailable` status.
- **Cause.** The proxy reads the range before each watch, and reports a failure as a cancellation. `Mirror` retried no cancellation.
- **Fix.** The reason is classified like a status. Only etcd's permanent errors, such as `permission denied`, end the call.
- **Cost.** An unknown permanent reason is retried, and reaches only `OnRetry`.
- **Test.** `TestCanceledWatchEndsMirrorOnlyForAPermanentReason`.
