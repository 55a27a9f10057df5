# Unsafe defaults

A design review named five defaults that let an ordinary operator lose data, and the final check of 0.5.0 left one lead. None of the changes is about speed.

## A promotion beside a running source

`levee migrate promote` made two writable clusters without a question.

| Option | Result |
|---|---|
| Require `--yes` unless a cutover has fenced the source | Rejected. Every failover script of 0.5.0 would fail at its first use, which is an outage. A script would then carry `--yes` for ever, and gain nothing |
| Refuse while `Status.CompleteMicroseconds` advances | Rejected. It also advances while the target drains its backlog after the source's loss, and it stands still during a long lag |
| Refuse while the session's renewals continue for over 6 s | Chosen. The copy ends them 5 s after the source's last answer, so no clocks are compared |
| Ask in a terminal, unless `--yes` is given | Chosen too. It covers the person who mistakes `promote` for `cutover` while no copy runs |

The check delays a promotion by 1 s, and by up to 7 s right after the source's loss.
A script that promotes beside a healthy source while no copy runs still succeeds. The target does not store the source's endpoints, so the command cannot ask it.

## The work directory

Requiring `--work-dir` would have broken the manual's first command. The default is now in the user's state directory, and its files were already named by the target's cluster ID.

## `--trust-disk`

The rule of `--force-new-cluster`, "only if the previous start lacked it", would ignore the flag after a crash within its 60 s. The data directory instead stores the log's token, which changes at the end of each recovery.
A copy of the directory from before the flag's first use lacks that record, so a flag that was never removed applies to it once more.

## A corrupt member in a restart loop

The lead was real: `TestCorruptMemberInARestartLoopIsNoIntactCopy` fails without the fix. The process now remembers the corrupt generation, and says so in its description.
A durable marker was rejected, because the member promises to change no file, and a repaired disk would stay marked. Two corrupt members of three now both keep their data and wait for the operator.

## The periodic comparison

It reuses the round that compares migrated stores, with no new message. Three of that round's rules were wrong for it:

- A member abandoned its hash once a majority agreed, so a slow wrong member was never found.
- A tie suspended every member. With one voter down, a single wrong row would have stopped the cluster.
- Only the copy of a migrated store had no vote. A wrong member and its snapshot would have outvoted the healthy one. Every generation but the first now counts as a copy until it is confirmed, which also covers snapshots that 0.5.0 has installed.

The hash reads all live data once in 6 hours, as maintenance. Its cost beside a storm was not measured. It pins the compaction and blocks `HashKV` while it runs.
If that matters for large stores, hash a key range of a few MiB per round instead. That needs a key in both messages.
