# A cutover that had stopped nothing left its source fenced

**Found by** the tester of the cutover's fixes. The record of a cutover had introduced it.

**How it showed.** A healthy source rejected writes for good, and `abort` failed, after the target lost its majority just after the fence. It also did after an `abort` beside a cutover that had not fenced yet.

**Cause.** A cutover removed its fence only after its own abort had succeeded in the target. After a takeover it could not exclude a `promote` between that command's two requests.

**Fix.** `promote` is one request that starts no session, so a replaced cutover removes its fence. One that has sent neither Begin stop nor Promote removes it after 2 s without the target. Otherwise, the error names `etcdctl alarm disarm` for a target that is lost. `abort` fails if an alarm remains, as after `--force-new-cluster` on the target.

**Cost.** A `promote` that a cut-off cutover cannot see leaves the source writable, as a `promote` without a cutover does.

**Tests.** `TestCutoverThatLosesItsTargetBeforeTheStopRemovesItsFence`, `TestCutoverRemovesAFenceThatItRaisedAfterAnAbort`, `TestAbortReportsAFenceThatItCannotRemove` and `TestPromotionStartsNoSession` in `follow`.
