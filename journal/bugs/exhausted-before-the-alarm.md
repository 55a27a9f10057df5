# A nearly full voter was exhausted before the alarm

- **Found by** the tester of disks and storage.
- **Symptom.** One of three voters was down or refused its snapshot, and another had 41 MiB free. After 9 MiB of Puts nothing committed, neither the alarm nor a delete. A leader change after each 8 MB did the same from 100 MiB.
- **Cause.** The alarm waits until [a quarter of the reported reserve](silent-voter-uses-up-a-reserve.md) is used. The report included the last 32 MiB, in which a member accepts no entries, so below 43 MiB that never happened.
- **Fix.** A member reports only its free space above that threshold. Each new leader still grants a quarter, but now of what is usable.
- **Rejected.** No grace below a fixed threshold: every restart beside such a disk would raise the alarm, even without writes.
- **Cost.** The alarm comes up to 8 MiB sooner, and a voter in its reserve accepts up to 8 MiB less in each election timeout. One append that exceeds its usable space still exhausts it.
- **Test.** `TestReportedReserveExcludesTheExhaustionThreshold`.
