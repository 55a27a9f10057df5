# Behind grpc-proxy, a second user's allowed watch ends as compacted

- **Found by** the tester of the watch fixes. It is a regression of [an earlier fix](revocation-during-restart-silences-proxy.md). With etcd and release 0.4.0 the watch is silent.
- **Symptom.** Two users watched their own prefixes through one proxy. The second listed again after each compaction error: 2,223 lists in 5 s, without a compaction.
- **Cause.** The proxy sends all watches on one stream, with the token of the user who opened it. The member denied the second user's prefix to the first, and cancelled the watch as compacted at once.
- **Fix of the load.** A new proxy watch without a permission is cancelled after the 100 ms of `delayCancellation`, and gets no event meanwhile. The stream's other watches continue. Other denials are not delayed.
- **Rejected.** A revert, which makes this watch and that of the earlier bug silent. A client that lists again at least sees current data.
- **Cost.** That cancellation comes 100 ms later, and so does the answer to a progress request on its stream.
- **Open.** The error is still false, and a watch without a start revision is silent. The member never sees the second user's token, so only the proxy can fix it.
- **Tests.** `TestCancellationOfANewForbiddenProxyWatchIsDelayed`. `TestAllowedWatchOfASecondUserGetsEventsBehindAProxy` is expected to fail.
