# A stalled member answered `no leader` to clients with healthy endpoints

- **Found by** the watch tester.
- **Symptom.** One follower's disk was frozen. A client with all endpoints opened a `hasleader` watch every 100 ms, and 22 of 78 ended with `no leader`.
- **Cause.** The member gives that error to [a client that keeps returning](silent-watch-on-stalled-member.md), and counted by connection. Round robin sends a part of all new streams there, which looked like retries.
- **Fix.** It counts by the connection, and the range and start revision of the stream's first request. clientv3 repeats that request in each retry. Successive waits for a lock, for example, differ in it.
- **Cost.** The member decodes one request of each such refused stream.
- **Test.** `TestSuccessiveStreamsOfDifferentWatchesAllLeaveAStalledMember`.
- **Open.** A client that opens the same watch again several times a second, as the tester's did, still gets the error, which a member that is cut off gives too. No rule of this member can spare it: a client with one endpoint
  sends the same bytes on one connection, 1 to 100 ms after each refusal, and without the error its watch would be silent. Restarting the period after each `no leader` only makes the error rarer,
  and leaves a client with one endpoint and many streams silent for minutes. `TestSuccessiveWatchStreamsAllLeaveAStalledMember` shows it.
