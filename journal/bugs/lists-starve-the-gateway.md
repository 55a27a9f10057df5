# Lists of gRPC clients kept every gateway read out

**Found by** the HTTP/2 tester.

**Symptom.** Beside 450 slowly read lists in 128 MiB, an established gateway client got no read through for 42 s.

**Cause.** A gateway call only waited for `read_streams`, and new gRPC calls overtake that pool's waiters.

**Fix.** Like a gRPC call, it first tries `small_call_streams`, and then preempts. The longest gap was then 0.1 s.

**Rejected.** Keeping gRPC calls behind the waiters: a flood of gateway calls would then exclude them.

**Limit.** A new gateway connection has no record of small calls. While nothing can be preempted, it still waits 30 s and gets status 503.

**Tests.** `TestFullPoolAdmitsAnHTTPClientWithSmallCalls`, `TestHTTPCallPreemptsCallsWithoutAnEffect`.
