# The archive of a stalled standby looked current

**Found by** the tester of the operator's tools. Release 0.4.0 has it.

**How it showed.** After `levee migrate` had died, `levee_backup_age_seconds` stayed at 1, and `extract --time` silently lacked writes that the source had acknowledged 25 s earlier.

**Cause.** `levee backup` took a standby's revision for one that has every acknowledged write.

**Fix.** From format 5, each renewal of the session stores the time until which the standby has its source's writes. The archive's age and time marks use that time, and so does a standby of that standby. A standby that has none is not current.

**Cost.** Ten small log entries a second on the standby instead of two, and ten reads of the source. The age depends on the clock of `levee migrate`. `--time` is refused for a moment at which the standby was more than 0.5 s behind.

**Tests.** `TestArchiveOfAStandbyIsOnlyAsCompleteAsTheStandby` in `backup`.
