# Through grpc-proxy, a refused watch was never created

- **Found by** the transport tester.
- **Symptom.** With more watches through one proxy than fit in its member's memory, the excess got no response and no error, even after memory was free again.
- **Cause.** After 30 s the member refused the watch with a response that the proxy drops. The proxy also joins later watches of that range to the dead one.
- **Fix.** A further watch of a [recognized proxy](proxy-silent-after-eviction.md) waits without a timeout. It waits on a goroutine of its own, because the cancel requests that free memory arrive on the same stream.
  In 128 MiB, 9,355 of 15,000 watches were created at once. The rest followed when 9,000 were cancelled a minute later, and 100 older watches delivered throughout.
- **Failed attempt.** Ending the proxy's stream was worse than the bug: its established watches then lost their memory to new ones, and went silent.
- **Rejected.** A cancellation with `compact_revision`, the only error that the proxy forwards: it is false, and makes clients list again on a full member.
- **Cost.** clientv3 creates one watch at a time, so the proxy's later watches wait too. A watch with over 32 KiB of keys therefore keeps its timeout, and the proxy drops its refusal.
- **Test.** `TestWatchOfAProxyIsNotRefusedWithAResponse`, `TestLaterCreateRequestDoesNotOvertakeTheWaitingWatchOfAProxy` and `TestWaitingWatchOfAProxyEndsWithItsStream`.
- **Later.** The limit of 32 KiB left a larger watch silent, and was removed. Such a watch now delays the later ones of the proxy until it fits. `TestWatchWithLargeKeysWaitsForMemoryBehindAProxy`.
