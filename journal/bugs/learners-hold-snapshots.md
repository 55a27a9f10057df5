# Two slow learners kept a voter from getting a snapshot

- **Found by** the tester of known suspects.
- **Symptom.** Two learners received snapshots at 100 kB/s. A voter that the quorum needed got none, and no write committed for 60 s.
- **Cause.** The leader runs two transfers at a time, and gave them to whoever came first.
- **Fix.** Voters come before joining members, and those before learners, for snapshots and for reads of the log. A member that finds both transfers running cancels one of a lower priority.
  Reserving one transfer for voters was rejected: one slow learner would then block all others, and still delay a second voter.
- **Cost.** The canceled transfer starts again from its beginning.
- **Test.** `TestLiveness`: "learners occupy the snapshot transfers".
