# Every write over a slow link was refused

- **Found by** the transport tester.
- **Symptom.** 30 concurrent Puts of 1 MB over 2 MB/s all got `too many requests` after 10.2 s, in every attempt.
- **Cause.** The timeout for a withheld request ran from the start of the read, whatever arrived. HTTP/2 interleaves the requests, so they expired together.
- **Fix.** A request that keeps arriving, at 1 KiB/s on average, has no timeout while no other client is denied `large_messages`.
- **Other attempts.** That rule alone still refused 700 of 800 Puts of 40 kB at 1 MB/s, as the tester of this fix found: one round of their frames takes over 10 s. So a request also has no timeout while its connection receives frames of 8 KiB or more.
- **Cost.** A slow client holds its share of that pool for longer while nobody else needs it.
- **Test.** `TestRequestThatKeepsArrivingHasNoTimeout`, `TestRequestBehindOthersOfItsConnectionHasNoTimeout`.
