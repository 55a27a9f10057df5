# A kill during the upgrade from 0.3.0 made members set intact data aside

**Found by** the testers of backups and of large deletions. Release 0.4.0 has it.

**How it showed.** Below format 4, about a third of the kills under leased Txns ended with `store is corrupt`. When two members of three did so, the documented recovery kept none of 8,000 acknowledged keys.
Backups and snapshots of such a member failed in the same way.

**Cause.** A write with lease rows commits its event rows before its key rows. `VerifyRows` runs before recovery has undone such a write, and counted its rows.
And every member acted on a failed check alone, although a bug in a check affects all of them.

**Fix.** `VerifyRows` ignores the rows above the published revision. A member sets its data aside only after `consensus.CheckOtherCopies`: every majority must include another voter that runs with undamaged data.
That covers every kind of corruption, so no error needs to be classified as logical or physical. Waiting for a leader instead was rejected: after reboots, none is elected without this member.

**Cost.** While too few other voters run, a member with corrupt data keeps restarting, and `levee status` shows it as unreachable. A member's description has one more optional field, so a damaged peer of an earlier release counts as undamaged.

**Tests.** `TestVerifyRowsIgnoresAnInterruptedWrite` in `mvcc`; `TestFailedCheckSetsOnlyAMinorityAside` in `member`.
