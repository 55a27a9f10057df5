# An idle member refused bursts of writes without their wait

- **Found by** the transport tester.
- **Symptom.** In 128 MiB, 98 of 300 Puts were refused within 40 ms if their HEADERS frames came first, and 296 to 492 of 2,000 on a connection with a watch. In 2 GiB, a few of 30,000 Puts on 100 connections were.

| Cause | Fix | Test |
|---|---|---|
| A call could wait only in its socket, where it also stops the requests of the admitted calls | While those need input, the reader keeps the undecoded frames of later calls in `paused_input`, and replays them in order | `TestBurstWhoseHeadersPrecedeItsDataWaits`, `TestInterleavedRequestsOfABurstArriveIntact` |
| The DATA frame of an admitted write above 5 KiB needed free memory at once | It waits in the socket while a call with a complete request runs, unless a large message may hold memory meanwhile | `TestDataFrameWaitsForTheMemoryOfARunningCall` |
| A connection with a watch never paused behind a full receive buffer, because the delay of the client's own queue cannot be measured | The time since the buffer filled bounds that delay, so all pauses in that time share one limit | `TestFullReceiveBufferLimitsTheSumOfThePauses` |
| A sweep could release the reservation for which a reader had just waited, before its call took it (from reading) | Only the second sweep that sees it does so | `TestOnlyTheSecondSweepReleasesTheNextStream` |

- **Rejected.** Deferring the calls of every class, with handlers that start only with their request: it rewrites preemption, whose behavior in floods is measured. A limit on concurrent HTTP/2 streams would also block new watches.
- **Cost.** A read can wait behind a deferred write for as long as behind a paused one. A client that stops inside a frame is closed after `--list-stall-timeout` if others need `paused_input`.
- **Still open.** grpc-go sends one frame of each request in turn, so a burst of values above 16 KiB delivers up to 64 KiB of every request before the first is complete. What exceeds the connection's share can neither wait in the socket nor be kept:
  29 to 46 of 100 Puts of 100 kB are refused at once in 128 MiB. Charging the excess to `paused_input` would, by calculation, only raise the limit by half. A smaller stream window would raise it further,
  but add a round trip to every larger write. `TestBurstOfLargeValuesWaits` is expected to fail.
