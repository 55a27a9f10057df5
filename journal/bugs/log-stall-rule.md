# A leader with a hung disk stayed, and one with an equally slow disk left

- **Found by** the tester of known suspects, and the core tester.
- **Symptom.** With the leader's volume frozen and one of three voters in need of a snapshot, no write committed for 60 s. With fsyncs of 1.2 s on every member, the leader handed over to a slower one,
  and the election took three terms and 7 s.
- **Cause.** The leader handed over if a write had run for an election timeout and another voter had applied more. That compares positions, not speeds: nobody applies more if nothing commits, and equal disks
  that are out of phase overtake each other. A candidate's election timeout also ran during its own fsync, before its vote requests had left.
- **Fix.** After an election timeout in one write, the leader appends an empty entry and measures how long the other voters need to store it. It hands over once its own write has taken twice as long,
  if those voters are a majority together with any that wait for the leader's disk to catch up. An election's timeout starts when the member's own vote is durable, and grows by the duration of that write.
- **Not built.** Reporting each member's last fsync duration, or using the acknowledgement of the stalled entries. Both predate the stall, so they would cause a hand-over whenever shared storage stops.
- **Cost.** One empty entry for each write that exceeds an election timeout. The leader of two voters no longer hands over for a slow log; its disk is needed for each commit anyway.
- **False hand-overs.** Three runs of `all-loads` on a saturated machine with one shared disk logged none.
- **Test.** `TestLiveness`: the cases of slow and stalled disks.
