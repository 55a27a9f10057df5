# A dead voter and reboots

**This work is unfinished. Read "Tests" and "What is left" before using it.**

## Problem

With one dead voter of five and two reboots, verified voters are no majority, and the unanimous election waits for the dead one.

## Options

These were decided by reasoning.

| Option | Result |
|---|---|
| Make the voter a Raft learner, and promote it later | Unsafe. Of voters A and B, B stores C's promotion without learning of its commit. A write commits on A and C. A rolls back, and A and B elect unanimously without the write. Polling C too can deadlock, because C may have the newest log and not know that it votes |
| Fence it with a new epoch | It would return as damaged, although its disk is intact |
| Keep it in Raft's configuration, send it no entries, and drop its responses | Chosen. The quorum's size is unchanged, and every entry up to the reinstatement is on a full quorum of the others |
| A witness on an independent device | Not built. It needs a second fsync before each acknowledgement, and a member cannot check the independence: a machine image rolls both devices back |

The leader demotes at most one voter, after 60 election timeouts of silence, if all others store a probe entry. Any message from that voter starts its reinstatement.
The cost: a demoted voter that returns after the others have lost their quorum cannot complete one. An operator must then declare the other failed voters lost.

`levee member declare-lost` covers simultaneous failures. One voter reports the declaration in its poll responses. An undamaged majority elects the newest log, and the lost voters are removed.
The cluster serves between the election and the removal. If the declaring member crashes then, the command fails and must be repeated.

## What failed

The first version counted a verified demoted voter in `HasTrustedMajority`, so it could complete an election without any flag. Two scenarios failed, one with a lost committed entry. Both pass since it counts only with `--trust-disk`.

## Tests

- Eight new scripted scenarios pass with three seeds each, and the omission of either new safety rule is caught.
- The whole protocol package ran only before that correction, and only the end of its output was read.
- `TestDemotionSchedules` passes 3,000 seeds without the `invariants` tag, and has not run 100,000.
- Not run: the race detector, the linter, and the tests of every dependent package. `Node.DeclareLost`, its HTTP handler and the command have no tests.

## What is left

- The tests above, a second reader, and a measurement of demotion's cost in other fault orders.
- After a forced election the leader counts a demoted voter before its reinstatement commits. With `--trust-disk` the absent voter can return, so a later rollback could lose a write.
- The manual and the peer format: `isDemoted`, the changes `demote` and `reinstate`, `LostIDs`, and the command. `levee status` does not show a demotion.
- `levee-bench availability` has no disk faults, has not run against etcd, and has no table in the manual.
- Only the evaluation of polls has moved from `protocol.Core` to package `recovery`.
- Nothing moves stock clients off a cut-off or frozen member yet.

## One run of `levee-bench availability`

Five members on three shared cores.

```
kill-leader              write gap  0.07 s   failed after 2s:   0.0% of 3911   expired leases: 0 of 20
pause-leader             write gap  0.24 s   failed after 2s:  20.0% of 3934   expired leases: 2 of 20
isolate-leader           write gap  0.26 s   failed after 2s:  20.0% of 3937   expired leases: 1 of 20
isolate-follower         write gap  0.07 s   failed after 2s:  20.0% of 3768   expired leases: 5 of 20
cut-two-leader-links     write gap  0.09 s   failed after 2s:  40.0% of 3911   expired leases: 9 of 20
dead-voter-then-reboots  write gap  0.25 s   failed after 2s:   0.0% of 3940   expired leases: 0 of 20
dead-voter-with-reboots  write gap  1.09 s   failed after 2s:   0.0% of 3952   expired leases: 0 of 20
```
