# An idle member refused bursts of writes without their wait

- **Found by** the transport tester.
- **Symptom.** In 128 MiB, 98 of 300 Puts were refused within 40 ms if their HEADERS frames came first, and 296 to 492 of 2,000 on a connection with a watch. In 2 GiB, a few of 30,000 Puts on 100 connections were.

| Cause | Fix | Test |
|---|---|---|
| A call could wait only in its socket, where it also stops the requests of the admitted calls | While those need input, the reader keeps the undecoded frames of later calls in `paused_input`, and replays them in order | `TestBurstWhoseHeadersPrecedeItsDataWaits`, `TestInterleavedRequestsOfABurstArriveIntact` |
| The DATA frame of an admitted write above 5 KiB needed free memory at once | It waits in the socket while a call with a complete request runs, unless a large message may hold memory meanwhile | `TestDataFrameWaitsForTheMemoryOfARunningCall` |
| A connection with a watch never paused behind a full receive buffer, because the delay of the client's own queue cannot be measured | The time since the buffer filled bounds that delay, so all pauses in that time share one limit | `TestFullReceiveBufferLimitsTheSumOfThePauses` |
| Deferred calls filled the connection's share of `paused_input`, which then shrank and left no room for a pause | They leave a margin of an eighth. Of 10,000 Puts, 2 to 145 had been refused in each of nine runs; then 41 in one of ten, which was not diagnosed | `TestReaderCanPauseAfterItsDeferredCallsHaveFilledAShrinkingShare` |
| A sweep could release the reservation for which a reader had just waited, before its call took it (from reading) | Only the second sweep that sees it does so | `TestOnlyTheSecondSweepReleasesTheNextStream` |

- **Rejected.** Deferring the calls of every class, with handlers that start only with their request: it rewrites preemption, whose behavior in floods is measured. A limit on concurrent HTTP/2 streams would also block new watches.
- **Cost.** A read can wait behind a deferred write for as long as behind a paused one. A client that stops inside a frame is closed after `--list-stall-timeout` if others need `paused_input`.
- **A narrowed test.** The fix gave `TestBurstWhoseHeadersPrecedeItsDataWaits` a pause of 30 s, so that a slow machine passes, but then nothing showed that 1 s suffices.
  `TestBurstWhoseHeadersPrecedeItsDataNeedsOnlyTheDefaultPause` is the original case. It repeats only a burst that took longer than the pause. Setting that pause was also a data race in the tests.

## Values above 16 KiB

grpc-go sends one frame of each request in turn, so such a burst delivers up to 64 KiB of every request before the first is complete. What exceeded the connection's share could neither wait in the socket nor be kept.
Only flow control can leave it in the client.

The table has the Puts that an idle member of 128 MiB refused within 0.9 s, in two bursts of clientv3 each, on a saturated machine.

| Version | 100 of 100 kB | 1,000 of 100 kB | 400 of 30 kB | 1,000 of 10 kB |
|---|---|---|---|---|
| Before | 37, 35 | 244, 0 | 36, 50 | 0, 0 |
| Every stream starts with a window of 4 KiB | 0, 0 | 297, 0 | 0, 0 | 364, 394 |
| With 16 KiB | 0, 0 | Failed from 300 Puts on | 191, 197 | 0, 0 |
| The window falls to 1 KiB at a burst | 0, 0 | 0, 0 | 50, 42 | 0, 0 |
| **And the connection's window is 2 MiB instead of 4** | 0, 0 | 0, 0 | 0, 0 | Not run |

- **Failed attempts.** A fixed small window splits requests that had been complete after one frame or two, and could wait in the socket in any number. A lowered setting alone comes too late on loopback, where the client writes a whole connection window before it reads.
  With a window that stayed at 2 MiB, deferred frames could take all of it, which stopped the admitted calls until the pause ended. So it rises to 4 MiB before they do.
  At first a stream got the whole difference to 64 KiB, so the setting could never rise again. The tester of this fix showed that later bursts of 2,500 Puts of 3 kB on that connection were then refused.
- **Fix.** When the windows of a connection's incomplete writes exceed 1/64 of the budget, the member lowers `SETTINGS_INITIAL_WINDOW_SIZE`. A write gets 16 KiB more once its body has memory, for which it may wait in `large_messages`. grpc-go then grants the rest as the handler reads.
  Other streams, such as those of renewals, get it as soon as they have used half of the lowered window. Frames that were already on their way are charged to `paused_input` if the reader cannot pause.
  After the burst the setting is 48 KiB, so that no stream has more than the 64 KiB that grpc-go accepts.
- **Rejected.** `REFUSED_STREAM` makes grpc-go repeat a call, but only once, and other libraries report an error.
- **Cost.** During a burst, a request between the lowered window and 64 KiB takes up to four more round trips. In 2 GiB a burst is 512 incomplete writes at once, and the window is 16 KiB.
  Afterwards, that connection's requests of 48 to 64 KiB take one more. Below 256 MiB, a connection starts with a smaller window.
- **Limit.** The first KiB of each waiting call still takes memory. In 128 MiB, 13 and 0 of 1,000 Puts of 30 kB, and 651 and 635 of 2,000 Puts of 17 kB, were refused without their wait.
- **Tests.** `TestBurstOfLargeValuesWaits`, `TestBurstLargerThanItsMemoryWaitsInTheClient`, and the others in `request_window_test.go`.

The replayed frames and the lowered window ended with grpc-go's server. [A queue and a stream limit](../http2-server.md#bursts-of-writes) replace them.

## Bursts above the queue

**Open.** A request above its stream window needs credit, so its remainder follows everything that the client has already sent. If that exceeds `paused_input`, the reader must discard some of it to complete any write.
A stream limit prevents that for one grpc-go connection. The limits of many add up, and other libraries have none.

The table has the Puts of 3 kB that an idle member of 128 MiB accepted, and in parentheses those that it refused within 0.9 s. It refused the others later. One burst each, on two cores:

| The reader pauses | 3,000 on 20 clientv3 connections | On 100 | 3,000 on one connection of x/net/http2 | 5,000 on 20 of those |
|---|---|---|---|---|
| **If its own writes can free memory** | 1,615 (1,385) | 1,582 (1,418) | 2,413 (587) | 2,140 (2,860) |
| Also if any connection has a complete write | 2,292 (708) | 2,216 (784) | 1,220 (1,780) | 1,967 (3,033) |
| Always | 1,371 (367) | 1,926 (0) | 1,520 (0) | 2,394 (28) |

Neither attempt was kept. The first still refuses early, and gains only for some clients. The second mostly delays the refusals, and with them the accepted writes: its bursts took 1.3 to 7.3 s instead of 0.3 to 0.5 s.
Bursts of 5,000 Puts of 100 bytes had no refusal. `TestBurstAboveThePausedInputWaits` is expected to fail.

No server with a fixed budget can make every such burst wait. The first request's data follows the headers of all other calls in one TCP stream, so the member must read those, and keep or refuse each.
Smaller entries would only move the limit. The refusals are retryable, and have had no effect.
