# Behind grpc-proxy, an idle `Mirror` never committed

- **Found by** the clients tester.
- **Symptom.** After a write outside the range, `Cache.WaitForRevision` blocked until the range's next event.
- **Cause.** The proxy drops progress requests.
- **Fix.** The watch also sets `progress_notify`, whose responses the proxy forwards.
- **Rejected.** Polling with `Range`: only a count and a scan of the range show that nothing has changed.
- **Cost.** Through the proxy, commits follow the server's interval, by default 10 minutes.
- **Test.** `TestIdleMirrorThroughAProxyCommitsTheCurrentRevision`.
