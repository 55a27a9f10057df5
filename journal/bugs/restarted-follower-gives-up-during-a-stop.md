# A restarted `levee migrate` failed while a cutover was succeeding

**Found by** the test of faults at each step of a migration, in four `follower-kill` cases.

**How it showed.** `levee migrate` was restarted after a cutover had stopped etcd. It failed with "no member has answered within 15s" and asked the operator to decide, in one case less than a second before the cutover promoted the target. No client's record was wrong.

**Cause.** [Its wait for the source](outdated-advice-after-a-promotion.md) ended at a promotion, or after 15 s. A cutover that cannot confirm etcd's exit waits at least 15 s itself, and a repeated one longer.

**Fix.** In the phase *stopping*, `levee migrate` prints that error and waits again, as one does that was never restarted. It gets a further 15 s after an abort. `cutover` and `abort` keep their timeout.

**Cost.** In that phase, a wrong `--source-endpoints` gives a line every 15 s instead of an exit.

**Tests.** `TestFollowerWaitsForAPromotionAfterItsConnectTimeout` and `TestFollowerResumesAfterAnAbortThatFollowsItsConnectTimeout`. Both fail without the fix, and wait 15 s.

## The run

`make migration-fault-test` with seed 0 passed 996 of 1,002 cases at 715528bd, at a load average of about 90. All six failures were a command's first 15 s without an answer of the source.

| Case | Cause |
|---|---|
| `follower-kill` at `check-totals` and `confirm-stop` of `etcd`, and at `fence` and `copy-leases` of `etcd-auth` | This bug |
| `etcd-auth/cutover/check-totals/follower-kill` | etcd was overloaded and changed its leader. It did not acknowledge the test's own deletion of a user either. The target was not in the phase *stopping*, so the restarted command failed as intended |
| `etcd-auth/cutover/check-totals/source-pause` | The test runs `abort` as soon as it has started etcd again. With an `fdatasync` of 1.4 s, etcd elected a leader only as the 15 s ended |

The last two fell in the same half minute, before the disk became full. Their test is unchanged, so it can fail again on such a machine.
With the fix, all six passed in three of three runs, on a less loaded machine. The whole matrix was not repeated.
