# An upgrade of a standby had no readiness signal

**Found by** the operations tester.

**How it showed.** The manual's step "wait until `/readyz` answers `ok`" never ended on a standby. Its steps with `etcdctl --cluster` failed too.

**Cause.** A standby fails the check `linearizable_read` so that load balancers avoid it, and excluding that check also omits the quorum.

**Fix.** `/readyz?exclude=following` ignores only the standby's role. `--cluster` stays refused, because its request equals that of `AutoSyncInterval`, whose client would drop the serving cluster for good. The error and the steps name `--endpoints` instead.

**Test.** `TestReadinessProbeOfAStandbyNeedsOnlyAQuorum` in `follow`.
