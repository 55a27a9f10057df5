# Changing formats in a running cluster

## Problem

Release 0.1.0 stops at a command that it does not know, and reports no version to its peers. A new leader that proposed one new command would stop
every member that had not been upgraded yet. The mechanism has to work with that binary as it is.

## Options

These were decided by reading 0.1.0's decoders; only the last was built.

| Option | Result |
|---|---|
| Each member publishes its supported version in the replicated member list | 0.1.0 drops unknown JSON fields when it applies a change, so the cluster state would differ between members, and a snapshot from an old leader would erase the versions. A downgraded member would not withdraw its version either |
| A set of named features | Each subset is a configuration to test. Releases are ordered, so one number suffices |
| An operator's command to finalize, as in CockroachDB | It keeps the way back open for longer, but the default cluster would never get divergence detection. etcd also upgrades by itself |
| Members report their version in the status that they already send; the leader commits the minimum | Chosen. The report belongs to a process and a term, so a restart or an election discards it |

## What 0.1.0 does with the upgrade entry

A member can be downgraded between its report and the entry. The obvious encoding, a membership change of a new kind, is wrong: 0.1.0 takes an unknown kind
for a refused change, and continues. It would also ignore the new field of the revision bump, and then answer with other revisions. So such an entry has
the version byte 2, at which 0.1.0 stops with `entry has format version 2, expected 1`.

The same number goes into every other place where 0.1.0 checks a version: the cluster state, the index and the snapshot preamble. None of those errors is in its
corruption class, so it sets no data aside. The state row alone would not have stopped it, because it ignores trailing bytes there.

## New clusters

A leader applies its first entry when a majority has it, which can be before the last founder's status arrives. A new cluster would then serve at version 1 for a moment.
The first change therefore waits for all statuses, for at most one election timeout, and carries the version itself.
