# Above the request rate, a failed Campaign leaves its key

- **Found by** the tester of the watch fixes. Release 0.4.0 has it. It is the remainder of [the same bug of `Mutex`](rate-limit-leaves-mutex-key.md).
- **Symptom.** A tenant read above `--max-request-rate` while its `Election.Campaign` waited. The call returned `Unavailable`, its session kept renewing the key, and no other candidate was elected.
- **Cause.** The rate refused all 100 retries of the read in `waitDeletes`. `Campaign` resigns only if its context has ended. After another error it forgets its session, so a later `Resign` sends no deletion either.
- **Rejected,** by reading. An exemption for that read, a range with a limit of 1 that is sorted by creation revision. Unlike a deletion it can be repeated, and it scans a whole prefix, so a tenant could evade its rate.
- **Open.** The client must repeat the call or close the session.
- **Test.** `TestCampaignThatExceedsTheRequestRateLeavesNoKey` is expected to fail.
