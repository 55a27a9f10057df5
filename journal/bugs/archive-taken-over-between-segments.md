# A second `levee backup` took the archive over between two segments

**Found by** a lead of the archive's tester.

**How it showed.** Beside a command with `--interval 10m`, a second one waited for a minute and then wrote to the archive, with its own `--retention`. An upload that outlasted three intervals had the same effect.

**Cause.** A command showed that it ran only by the head that follows each segment.

**Fix.** It also rewrites the head at its start, and whenever half of the time until the head is due has passed. That time is at most a minute.

**Rejected.** Waiting for three of the first command's intervals delays a restart by up to three hours, in which the cluster compacts.

**Cost.** One small object every 30 s with an `--interval` above that.

**Tests.** `TestSecondCommandLeavesAnArchiveDuringASlowUpload`, `TestCommandWithALongIntervalAnnouncesItselfAtOnceAndWithinEachMinute`.

**Without the fix.** Without `renewHead` and the limit of the head's validity, both tests fail.
