# A watch that a cut-off member refused ended with EOF

- **Found by** the client tester, with a client that pauses between the headers and the request of a repeated stream.
- **Symptom.** With Auth and two of five members cut off, 222 of 1,606 watches of clientv3 ended with `EOF` at a pause of 300 ms. Without the pause, none of 153,000 did.
- **Cause.** As for [a standby](diverted-watch-ends-with-eof.md): the member refused the repeated stream after a fixed delay, before gRPC had written its request again.
- **Fix.** A member that is delayed, stalled, suspended or not yet serving refuses clientv3's watch only once its first request arrives, or after 1 s.
- **Cost.** A stream without a request is refused up to 1 s later. A longer pause still gives `EOF`.
- **Tests.** `TestCutOffMemberRefusesAWatchOnlyAfterItsRequest`, `TestRebootedMemberRefusesAWatchOnlyAfterItsRequest`.
