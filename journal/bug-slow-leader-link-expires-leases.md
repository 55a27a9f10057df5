# A slow link to the leader expired renewed leases

- **Found by** the core tester.
- **Symptom.** With a one-way delay of 300 ms on the leader's peer links, 10 of 12 leases expired while clientv3 renewed them. Puts succeeded.
- **Cause.** A follower abandoned its call to the leader after one election timeout, in order to repeat a lost one. The call takes two or three round trips, so each attempt ended just before its response.
- **Fix.** The follower still repeats the call after one election timeout, but accepts the response to any attempt for three.
- **Cost.** A member has up to three such calls of 100 KiB in flight instead of one.
- **Test.** `TestResponsesAfterAnElectionTimeoutAreAccepted`.
