# A reload that resumed under an alarm could not be discarded

**Found by** a review of the suspended quota.

**How it showed.** After the loss of the source and `--work-dir`, `promote --discard-reload` refused, so the standby had no complete revision.

**Cause.** Under a NOSPACE alarm, a resumed reload compacted after each batch to free its quota, although that quota is suspended.

**Fix.** A reload with a recorded base revision only disarms the alarm.

**Cost.** If the disk is really full, the reload fails until it has more space.

**Test.** `TestReloadThatResumesUnderAnAlarmCanBeDiscarded` in `follow`.
