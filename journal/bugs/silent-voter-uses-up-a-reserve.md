# Writes beside a silent voter used up another's reserve

**Found by** the tester of the suspected bugs. [The design](../disk-space.md#who-uses-the-reserve) had named the risk.

**Symptom.** One of three voters was down, and another nearly full. At 90 MB/s, that one ran out of space before the alarm was raised, and then nothing committed, not even a delete.

**Cause.** A silent voter counted as having space for 30 election timeouts, however much was written meanwhile.

**Fix.** A voter that uses its reserve reports its free space. A voter that has been silent for one election timeout stops counting once that space has fallen by a quarter.
A fixed threshold, such as half of the reserve, would have raised the alarm at every restart beside a full disk, even without writes.

**Cost.** One field in the peer protocol, from format 3. Beside a nearly full voter, a restart under heavy writes raises the alarm sooner.

**Test.** `TestFaultBesideAFullDisk`.
