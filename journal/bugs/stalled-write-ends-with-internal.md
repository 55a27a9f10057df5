# An applied write ended with `Internal`

**Found by** random overload. The HTTP/2 tester found the causes.

**Symptom.** With clients that paused for 1.5 s, about 500 writes in 20 s ended with `Internal`, which is not retryable.

**Cause.** A new write preempted an applied one whose response had stalled for 0.5 s. The stream was reset, and the only reset that clients report as retryable also makes them repeat the write.

**Fix.** A write is preempted only after `--list-stall-timeout`; until then the new one is refused. A write is never reset. It gets the trailers of `request timed out`, which need no window. After a part of the response, the connection is closed instead.

**Failed attempt.** Closing it only for grpc-go, which ignores trailers inside a message. Round 17 of seed 4101 then had 11 such writes, because the benchmark's client ignores them too, as eetcd does. Round 1000027 showed the same for a `Txn` whose ranges failed in the middle of its response, so that now closes the connection too, unless it can be padded.

**Rejected.** Counting no stall while a client's input keeps arriving: a client could then hold memory indefinitely.

**Cost.** Unread write responses hold their memory for 5 s instead of 0.5 s. A closed connection ends the client's other calls too.

**Tests.** `TestAbortedWriteHasAnUnknownOutcome`, `TestWriteThatEndsInsideItsResponseIsUnavailable`, `TestStalledWriteIsPreemptedOnlyAfterTheStallTimeout`.
