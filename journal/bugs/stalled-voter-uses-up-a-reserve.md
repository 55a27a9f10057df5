# Writes beside a voter that stored nothing used up another's reserve

- **Found by** the core tester.
- **Symptom.** One of three voters had 40 MiB free. Another had a hung disk, or lost the leader's large packets. Puts exhausted the first with no alarm, and then nothing committed, not even a delete.
- **Cause.** The second voter still sent its status, so it counted as having space, unlike [a silent one](silent-voter-uses-up-a-reserve.md).
- **Fix.** A follower stops counting once its match index has stood still below the commit index for 3 election timeouts, and another voter has used half of its remaining reserve meanwhile.
  One election timeout was [rejected before](refused-snapshot-hides-full-majority.md) because of slow fsyncs and ordinary transfers. A transfer is exempt, unless the previous one has failed.
- **Failed attempt.** With 5 election timeouts and a quarter of the reserve, Puts without pauses exhausted the voter first.
- **Cost.** An fsync of over 3 election timeouts raises the alarm if a nearly full voter uses half of its reserve in that time, and the remaining voters with space are no majority.
  The margin is small under fast writes: the alarm came after 42 to 45 Puts, and 47 exhaust that voter.
- **Test.** `TestReserveUseBesideAVoterThatStoresNothing`.
