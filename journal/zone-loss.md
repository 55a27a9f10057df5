# A lost zone, and then a reboot

## Problem

With two of five voters dead, the reboot of a third stopped the cluster until an operator acted, although three intact voters ran. A pod that moves to another node counts as a reboot.
The leader [demoted only one voter](voter-demotion.md), and only if all others were healthy.

## The rule

From format 6, the leader demotes every silent voter, if the remaining ones are a majority of all voters and have each stored a probe entry.

| Option | Result |
|---|---|
| Both demotions in one entry | Needs a new field. The excluded set only grows between two entries, so nothing is gained but a few milliseconds |
| **One entry for each** | Chosen |
| Any reinstatement ends all demotions, as before | The other voter is demoted again only when the returned one has caught up. A reboot in between would block |
| **A reinstatement ends only its own** | Chosen. A removal or a promotion still ends all |

## Why it is safe

The earlier argument does not depend on the number. Every entry up to a voter's reinstatement is on a majority of all voters, taken from those that are not demoted. Disks that go back are a minority, so one of the polled voters has it.
A write that a demoted voter helps to commit follows its committed reinstatement, and the holder of the newest log then waits for that voter.
The two demoted voters cannot form a quorum with a replaced process of a third: that process has stored the demotions, and drops their responses.

**One thing did not carry over.** After `declare-lost`, the winner counted every demoted voter if it needed any. With A and B present, C lost, and D and E demoted, the removal of C and later writes could commit on A, D and E.
If A then returned to an old machine image and C came back, A, B and C elected without D and E, and lost those writes. I found that by reading, and a scenario confirmed it.
The winner now counts only as many demoted voters as it needs, so B must store the removal.

With both B and C declared lost, A is the only holder that they would poll. Its cluster record protects the writes, as in a cluster of three. They are lost only if A's record goes back too, and both lost voters are started again.

## The cost in other fault orders

D and E have been away for over a minute.

| Then | 0.5.0 | Now |
|---|---|---|
| Any of A, B and C reboot, or two return with an old or empty disk | Waits for D and E, or an operator | Serves |
| C fails for good, and D and E return after a power loss | Waits for an operator | The same |
| C fails for good or fills its disk, and D and E return from a partition | Serves | **Waits for C, or for an operator** |

The first outage needs one reboot during the zone's absence. The last needs the lasting failure of a third machine, and a zone that kept running. In that order the cluster was already down before the zone returned.
A reboot within the first minute still blocks.

## Tests

Seven scenarios cover these orders. The simulation finds three planted bugs with two demoted voters: counting them, not polling a reinstated one, and counting both in a declaration.
Seeds 210,001 to 215,000 and 300,001 to 302,000 of `TestDemotionSchedules` and of `TestDeclarationSchedules` passed. The former had two demoted voters in 10,972 steps.

`levee-bench verify --members 5 --faults zone-loss` repeats the reboot under load with the same, an old and an empty disk, and passed. It waits 70 s, so it runs only if it is named.
In `levee-bench availability --faults dead-zone-then-reboot`, writes paused for 1.6 s, in one run. Release 0.5.0 did not recover.

## What the next person should do

Have somebody else read the argument, above all for declarations. The minute could be shorter when two voters fall silent together, but a partition of that length would then reach the last row.
