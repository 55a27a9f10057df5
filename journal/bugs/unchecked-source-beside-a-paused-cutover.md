# Nothing checked the source while a cutover could not

**Found by** the tester of the cutover's fixes.

**How it showed.** A user whom etcd had deleted seconds before its stop could write to the target, if the cutover was paused, killed or cut off then. A planned switch reported success although the source's alarm was disarmed during the promotion, and a write was lost.

**Cause.** A running `levee migrate` checked the source only after the cutover's session had timed out. Without a stop command, nothing was checked after the last comparison.

**Fix.** `levee migrate` checks the source throughout the phase *stopping*, and after its abort copies the users at once, under the fence. With Auth, a cutover that no running member has reacted to for over 2 s since its last check does not promote. A failed check alone cannot decide that, because a stopping etcd refuses calls for seconds. A cutover without a stop command checks it after the promotion, raises a removed fence again, and fails if the revision has risen.

**Cost.** A second poll of the source during the stop. A change of etcd's users within a shorter silence, or before a `promote`, stays undetected unless `levee migrate` sees it, and a write after a disarm during the promotion is reported, not copied.

**Tests.** `TestFollowerChecksTheSourceWhileACutoverIsPaused` and `TestCutoverThatMissedTheStopOfAnEtcdWithAuthDoesNotPromote` in `test/migration`; `TestCutoverReportsAWriteAfterADisarmDuringThePromotion` in `follow`.
