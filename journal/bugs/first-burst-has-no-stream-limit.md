# A burst that opened its connection was refused without its wait

**Found by** the transport tester's control case, which passes on 0.2.0.

**Symptom.** An idle member of 128 MiB refused about 280 of 2,000 clientv3 Puts after 100 ms.

**Cause.** The stream limit that keeps a burst in a grpc-go client was sent only after the first call. By then the client had opened every stream.

**Fix.** The first SETTINGS frame has the limit. A call of another library lifts it.

**Cost.** Erlang's gun fails a call at the limit, so it can open only 512 to 1,024 calls in a connection's first round trip.

**Test.** `TestBurstThatOpensItsConnectionWaitsInTheClient`.
