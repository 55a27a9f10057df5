# A watch that replaced a canceled one exceeded --max-watchers

- **Found by** the client tester. Release 0.4.0 refuses such a watch too, but does not end the stream.
- **Symptom.** At a limit of 2, python3-etcd3 had one lasting watch, and repeatedly canceled and created a second one. Its stream ended with `ResourceExhausted`.
- **Cause.** The receiver counted the new watcher while the earlier cancel request still waited for the sender, which releases the count.
- **Fix.** At the limit, the receiver waits for the stream's pending cancel requests, and counts again.
- **Cost.** Such a stream reads no request during that wait. The first attempt still counts in the tenant's refusals. A cancel request on another stream has no order with the new watch.
- **Tests.** `TestCanceledWatchDoesNotCountForTheNextRequest`, `TestStreamClosesWhileAWatchWaitsForACancellation`.
