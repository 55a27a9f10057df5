# A leader without a majority delayed its replacement

- **Found by** the simulation of overlapping faults, with seed 10656.
- **Symptom.** Writes resumed 4.4 s after the last fault, where the target is 3 s.
- **Cause.** The leader heard only one voter of four, over a slow link, and transferred to it. A transfer restarts the Raft library's check of the quorum, so the leader did not step down, and the slow successor needed another transfer.
- **Fix.** A leader starts no automatic transfer while no majority answers it. It steps down, and the others elect among all voters.
- **Cost.** Such a leader can stay for up to one election timeout longer.
- **Test.** `TestWritesResumeInTimeAfterThreeLinkFaults`.

With this fix and the [announced step-down](silence-after-a-step-down.md), 1 of 8,000 new schedules still missed the target, with 3.7 s. `TestWritesResumeInTimeAfterTwoFullDisksAndALossyLink` is expected to fail.
