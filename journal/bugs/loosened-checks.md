# Checks of stalled clients had been loosened

**Found by** the reviewer of the tests' history. Each row says what a change had hidden, and what checks it now.

| Loosened | Now |
|---|---|
| Nothing failed if a stalled watcher lost its connection before its eviction, and so got no revision. The fault checker must accept `Unavailable`, which its faults cause | `stalled-watchers` and `stopped-watchers`, which have no faults, fail if a member closes any stalled connection. The test of 1,000 watchers keeps 512 MiB, because three members of 128 MiB admit only about 750 such clients |
| Stalled streams had to leave 10% of `watch_send` free, and later only one byte of a larger pool | 10% again. `TestStalledStreamsLeaveSendMemoryWhileListsFillTheirPool` has the former 500 and 2,300 streams, in what 512 MiB and 2 GiB leave beside lists |
| The watcher that a compaction must spare got 40 s instead of 5 s | The test starts with the default. It doubles that only after a cancellation in a round that took longer |
| A large revision was tested only with a pool too small to read it ahead | Also with the original pool, and a client that does not pause for long. Reading ahead for one that does is intended, and charged |
| The checker's observer got a window of 8 MiB after it was evicted | It only records the reference history, and keeps that window. `TestCPULimitedMemberEvictsNoWatcherWithASmallWindow` has 64 KiB. Its clients counted as the limit for at most 16% of a period, and an eviction takes 75% |
| The test that a stalled list ends alone was deleted | `TestStalledListEndsAloneWhenOthersNeedItsMemory`, which is expected to fail |

## Stalled watchers emptied their pool

The restored check failed: by its calculation, 2,300 stalled streams took 99.7% of what lists leave to `watch_send` in 2 GiB, after which their connections are closed without a revision.
A batch now shrinks with the fifth power of the pool's free fraction instead of the third; the fourth left 7.6%. The cost is smaller batches while that pool is partly full.

## Still open: a stalled response takes its connection with it

When others need its memory, the member closes the connection, which also ends that client's other calls with `Unavailable`. A status cannot overtake the unread data, and grpc-go has no call that resets one stream.
A reset could be injected in both directions. But only `REFUSED_STREAM` makes clientv3 retry, and that code promises that the call had no effect, which is false for a `Txn`. It was not built.

## A count that depended on speed

The overload cases compare the members' evictions with those that clients saw. On a saturated machine, 18 of 1,258 were missing: a watcher that has resumed can be evicted again, and left after a few events without reading that status.
It now cancels its watch, and reads until the confirmation or the status.
At first it only counted that status. It now records the events before it, so a revision that is too low or too high is a violation, as for any other eviction (`TestRevisionOfAFinalEvictionIsChecked`).

## A limit that was no longer exact

When the limit of 64 range Txns came to apply [only during a backlog](stale-estimate-floods-apply.md), `TestUnappliedDeletionsOfEmptyRangesAreLimited` accepted a refusal of any of 3,000, and no longer canceled them.
It now waits for the backlog, and requires that exactly 64 are proposed and keep their slots when canceled. `TestRangeTxnsAreLimitedOnlyDuringABacklog` requires the backlog after 1 s of a fake clock.

## Verdicts on later changes of tests

A reader who wrote none of these changes compared each with the test before it.

| Change | Verdict and reason | Now |
|---|---|---|
| 45272eea: the election test repeats an attempt | Weaker. After a slow start it repeated any error, also an immediate one | It repeats only `no leader` that came at least three election timeouts after the leader's stop. It fails if the member does not wait |
| af0fda20: the matrix repeats a cutover from an etcd with Auth with SIGTERM, and without `--assume-unchanged-users` | Stricter about users, because the flag waived their checks. But no repeated cutover from that etcd had SIGKILL any more | The seed gives half of the cases the former SIGKILL and flag, and so does a cutover that asks for the flag. The seed's other choices are unchanged |
| ef251528: the matrix's operator starts `levee migrate` again | Weaker. It also restarted a command that had crashed or given up while it followed | The case fails if that command had begun to follow, or panicked |
| 3f53082d: the matrix's watcher resumes after a login error | Weaker. It accepted a timeout or a leader change from either cluster, and already before, any `invalid auth token` | It resumes only if the standby issued the token and the source refused it, by the cluster IDs of their responses. That is the README's known issue |
| b68e5eff, 9bf4a1da: refusals of grpc-node | The replaced test required a behavior that was withdrawn, and its check of the last progress remains. But the new test's last check could not fail, because a refused watch is now created too | The admitted watch and the running one must each get an event. It fails if the limit stays |
| b99ae79d, af6c6522 | As strict. They only add tests | |
| a20452f6: `TestRestoreHasAllOfARevokeOrNone` | Stricter. It is no longer expected to fail, and requires the exact leases at two revisions, with and without a copy of the snapshot. It waits for one more listing; the former test passed unchanged in 5 of 5 runs | |
| 63f90e22: `TestGrantShowsNoValueThatWasDeletedWhileNoFollowerRan` | Stricter. It is no longer expected to fail, and adds a restart and a standby's standby. What is still open has its own test. The property test of proposals gains a kind | |
| 2ada8355, 39f95d85: `unfence` in place of `alarm disarm` | As strict. The call only prepares the unchanged checks, and a Levee source now refuses the disarm, which has its own test. `test/migration` still disarms etcd. The source's endpoints in `TestCutoverChecksWhichClustersItWasGiven` include another cluster for the cutover's sake, so `unfence` gets only the source's | |
| f9d51d14: stalled logins | Stricter. The former test is no longer expected to fail, with the same pauses and timeout. The unit tests pass no deadline, which is their former input | |
| 7a17e0ce: either refusal of a time in an outage | As strict. Both errors refuse the same time and blame the outage. Without `checkOutage`, this test and `TestOutageEndsOnceTheSettingsAreReadAgain` fail | |
| ede33ccc: a budget in the property test of proposals | Weaker. That budget also limited clients' keys to `--max-key-bytes`, so the test passed without that flag's check | Only the seeds that copy keys have the budget. It fails without the check |

### etcd ends watches by itself

With the watcher's exact tolerance, 26 of 26 cases of `levee-auth` with a killed or partitioned source passed. Of `etcd-auth`, 7 of 26 failed because etcd refused its own token or a login failed, and 2 more lost their watcher before any fault. Three members of etcd 3.7.4 return the same errors without Levee.
On a loaded machine and without a fault, 1,551 of 11,252 new watches got `invalid auth token`. With paused members, 4 more of 5,257 got `leader changed`, and 2 `request timed out`.
The likely cause of the first is that a simple token carries the consistent index from before its login, so that a lagging member does not wait for that entry.
The watcher therefore also resumes after those errors, but only if etcd alone took part: it issued and refused the token, or its endpoint failed the login.

## Verdicts of a second reader

This reader wrote none of these changes either.

| Change | Verdict and reason | Now |
|---|---|---|
| The watcher resumes after etcd's own login failures | Looser, and hides no failure of Levee. It needs an etcd source, and either a failed login at its address or its cluster ID on both the token and the refusal. The watch resumes at the next revision, so every event is still checked | |
| 9de7a886, 132e7ff5: `runInterceptedCampaign` calls the member's handlers | Weaker. Its calls always had service keys, so it no longer tested the cleanup below format 5 | Three of its four former tests also run without service keys. The fourth then fails, because its repetition runs at format 5, whose cleanup leaves a key without a record; it keeps one variant |
| The same commits remove two expected failures | Stricter. The wait for the cleanup grew from 2 s to a minute, but only had to fail before, and the lease has 600 s | |
| 3bcb36ee: refusals of grpc-node | The replaced test required a behavior that was withdrawn. But the checks of the limit's count, of an empty range and of a later admission went with it | They are restored |
| 87ac1551 | As strict. The helper still runs the manual's script, which no longer takes a list of members. No assertion changed | |
| f34856b1 | Stricter. But its check of an exited `levee migrate` looked for a line that the test had already read from the first command | It also fails if that command has reported a takeover, which a cutover causes |
| 864aebb6 | Stricter or as strict. The simulated etcd permits the client's keepalives, so that only the stall ends the download | |

**The undone read of a repeated grant (c7d5cdd).** A reader who did not write it found its test changes to match the undo: the body of `TestExistingKeyIsArchivedWithTheTTLOfARepeatedGrant` is unchanged, and is now a known issue.
The replaced unit test covers each branch of the restored condition.
