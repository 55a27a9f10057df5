# A dead voter and reboots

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

The leader demotes at most one voter, once no voter has heard it for 60 election timeouts and at least a minute, if all others store a probe entry. It is reinstated once any voter hears it.

[Two voters can be demoted](zone-loss.md) since format 6.

`levee member declare-lost` covers simultaneous failures. One voter reports the declaration in its poll responses. An undamaged majority elects the newest log, and the lost voters are removed.
The winner [removes them before it serves](bugs/failed-declaration-loses-writes.md).

## Why it is safe

Every entry from the demotion up to the reinstatement is on a full quorum of the other voters, and disks that go back are a minority. So one of those voters has each such entry, and the newest log among them has all.
A write that the demoted voter helps to commit follows a committed reinstatement. The newest log then has that reinstatement, and its holder waits for the voter again, also if it does not know of the commit.

## The cost in other fault orders

Of the voters A, B and C, C has been away for over a minute.

| Then | Without demotion | With it |
|---|---|---|
| A or B reboots, or returns with an empty or old disk | Waits for C | Serves |
| B fails, and returns in any state | Serves only if B kept its witness | Serves |
| C returns, and then B fails | Serves | Serves, once the reinstatement has committed |
| B fails, and C returns after a reboot | Waits for B | Waits for B |
| B fails, and C returns without a reboot, as after a partition | Serves | **Waits for B, or for `declare-lost`** |

No rule can serve in both the first and the last row. If A and C commit a write without B, and A then goes back to an older copy, A and B are in the first row without that write.
A dead machine followed by a reboot seemed the more common order, and it blocks for good. In the last row, B's return also ends the outage.

A second reading confirmed this argument. The cluster record could separate the two rows only while the state directory is current, and a machine image rolls it back together with the data.
Both outages need the same two overlapping faults among three voters, and the same three among five. They differ in which voter returns first. A reboot ends within minutes, and C has already been away for longer than one,
so demotion stays the default for both sizes. In the last row, both A and C now name `declare-lost`. `TestMajorityWithAReturnedDemotedVoterServes` is expected to fail.

## What failed

- The first version counted a verified demoted voter in `HasTrustedMajority`, so it could complete an election without any flag. A scenario lost a committed entry.
- The second counted it with `--trust-disk`. The absent voters then stay members, so one later rollback would let them elect without the entries that it had helped to commit. Now only `declare-lost`, which removes them, counts it, and only if the majority needs it.
- A demoted voter could not campaign at all. If the leader of such a declaration lost power before its own sync, the demoted voter had the newest log, and all waited for it forever. The random schedules had not found this. It may now win a poll.
- With the short election timeouts of tests, 60 of them are a few seconds, in which an ordinary restart would have been demoted. Hence the minute.

## Tests

Ten scripted scenarios cover these orders, and the omission of either new safety rule is caught. `TestDemotionSchedules` demotes after about one election timeout, under the faults of the random schedules, and ends with a declaration.
Its seeds 1 to 10,000 passed with the protocol of commit 402c6b0, with a demoted voter in 103,556 steps.
Seeds 10,001 to 14,000 of it and of `TestRandomSchedules` passed at commit 9dbd1c8.

`TestOverlappingFaults` ran seeds 1 to 100,000 with the protocol of 402c6b0. None violated safety, and 31 missed a target for speed, as [before](leadership-score.md). Its faults are too short for a demotion.

[client-redirection.md](client-redirection.md) has the measurements on member processes.

## What is left

Only the evaluation of polls has moved from `protocol.Core` to package `recovery`. Admission, epochs and the unanimous campaign are still its methods.
