# Checking the promises from outside

## Problem

The promises are about what clients see while members crash, pause and lose their disks. Tests inside a package
share the author's assumptions, so a second check must use only the API. It has to run for an hour in bounded
memory, and it must be shown to fail when the server is wrong.

The list of promises in `docs/guarantees.md` was taken from the product's brief and documents before the server
ran. The checker was developed against etcd 3.7.4, and imports nothing from the server (the linter enforces this).

## Deciding linearizability

| Option | Why or why not |
|---|---|
| Porcupine over the whole store | Transactions and ranges join all keys into one partition, and its memory is quadratic in the number of operations. Every write that timed out stays concurrent with everything after it, and a 60 s run has about 3,000 of them. Not built. |
| Porcupine per key | Cheap, but sees no range, no transaction across keys and no watch. |
| Replay in revision order | The server states the order, so checking it takes O(n log n). It covers every operation. It assumes that revisions give the order, which the API promises. |

The checker does the last two. Porcupine gets eight contended keys and only their value hashes, as a second opinion
that does not use the revisions in the responses. A round of 24,000 writes, 7,000 reads and 140,000 events is checked in 0.5 s.

**Writes with an unknown outcome** are the hard part. Every value is unique, so a put is identified by its hash. A
delete has no value. The workload therefore keeps deletes unambiguous: a range deletion either puts a marker in the
same transaction or is the only way in which its keys are deleted. Among the candidates for a single key, a
conditional delete can match only one revision and goes first; of the others, the earliest is always a safe choice.
One request in 100 has a timeout of under 5 ms, so that this path runs without any fault.

**The reference history** comes from a watch of all keys, which is itself the server's output. That is not circular,
because each revision must be explained by a recorded request and each acknowledged request by a revision. The
compactor never passes this watch, so the reference has no holes.

## An hour in bounded memory

An online checker would have to decide when a response can no longer arrive. Rounds are simpler: every 30 s the faults end,
all members are read, and the round is checked and dropped. The cluster stays, so its age still grows. Rounds also
check recovery and convergence 100 times an hour instead of once. They cost a pause of 3 to 4 s each, mostly for the last
leases to expire. The final state and the unresolved writes carry over.

## The recorder

It uses the generated gRPC clients. clientv3 would retry reads, resume watches and drain a stalled stream into its own
queue, which hides exactly what is to be checked. Calls are canceled by a timer instead of carrying a deadline, so a
`DeadlineExceeded` can only be the server's. The stream window is fixed at 64 KiB; otherwise gRPC's window grows to
16 MiB and a "stalled" list has already been sent.

## Partitions

| Option | Why or why not |
|---|---|
| Network namespaces and packet filters | Need privileges that a laptop or CI job may lack. |
| A header or certificate that names the sender | Depends on the server. |
| One proxy address per pair of members | All members must agree on `--initial-cluster`. |
| One proxy per member, and the owner of the source port from the kernel | Chosen. It works unchanged for etcd. |

The first version found the socket by parsing `/proc/net/tcp` for every connection. With `-race` on an overloaded machine this
collapsed: handshakes timed out, members dialed again, and each dial added another scan. Three regression tests failed that way,
one of them looking like a cluster that never recovers from a reboot. The proxy now asks for the one socket through `sock_diag`.

A blocked link holds its bytes instead of closing the connection, because a closed connection tells the sender at once
what a partition hides. At the end the bytes are either delivered, even if their sender has died, or discarded. A one-way
partition blocks the connections that one side dials: blocking one direction of a TCP connection stops the other
too, as soon as flow control needs an answer.

## Slow disks and crash points

A block I/O limit needs a privileged cgroup, and on a shared ext4 file system a throttled writer can hold up the journal
commit of the other members. The regression tests use seccomp notifications instead: a member's `fsync`, `rename` and `unlink`
calls wait for a hook in the test. One hook delays them by the bytes written, and another kills the cluster before
call number N, for N = 1, 2, ... until a compaction completes. Neither needs a failpoint in the server.

Nothing here drops unsynced writes, because the page cache outlives a killed process. That takes separate machines
and `--endpoints`, or the crashable file system of the storage packages' own tests.

## What length adds

Runs of 90 s passed while the server had a bug that stopped all writes after two minutes (`bugs-found.md`). Two more bugs needed a particular
sequence: both other founders replaced before a disk loss, and SIGTERM while a watcher was inside a large event. Over a run of 11 minutes, a round's
check stayed at 0.4 to 1.3 s. The command held about 230 MB when sampled after 3 minutes.

## Code that the default workload does not reach

The default workload has about 1,000 writes/s, 2,000 keys and at most one learner. Optimizations start above that: entry pacing at 1,000 writes/s
on the leader, watch coalescing at 4,000 revisions/s, the relay at three learners, and the packed level of the Writer's cache once the first level is full.
A passing run said nothing about them.

| Option | Why or why not |
|---|---|
| A larger `--memory-budget` | The clients set the rate, not the budget. At 2 GiB the overload also causes no refusal, so two such runs failed for lack of one, with no violation. |
| A second load generator beside `--endpoints` | Its writes would not be checked, and the faults would need a second implementation. Not built. |
| Lower thresholds in a test build | Not the binary that ships. Not built. |
| `--extra-writers` and `--learners` | Chosen. Every extra write is recorded and checked. Without the flags, a seed gives the same faults as before. |

A server built with `go build -cover -covermode=atomic` shows what a run reaches. Only processes that end by SIGTERM write their counters.

| Run, with 3 voters | Paced windows | Coalescing steps | Relayed appends | Hits in the packed cache |
|---|---|---|---|---|
| 3 learners, 500 extra writers of one key each, 256 MiB | 520 of 739 | 14,402 of 16,313 | 26,983 | 0 |
| 400 extra writers of 64 keys each, 128 MiB | 528 of 1,480 | 15,224 of 20,568 | No learners | 628,165 |

The first row's zero is why each extra writer has 64 keys. The workload still sends no sorted range, `Defragment` or `Snapshot` call, and uses no TLS.
These runs found no wrong answer and no lost write, and a server built with `-race` reported no race in a run with 3 learners and 100 extra writers.
They found two defects in the checker:

- Each of an overload's 10,000 idle watches scanned every event of the round. A budget of 128 MiB refuses most of them, which hid the cost. At 512 MiB, a round of 156,000
  writes took 112 s to check. A watch of one key now scans that key's events, and a round of 458,000 writes takes 20 s.
- SIGINT made the last round print "11 violations", because it was checked without a final state: unexpired leases, unfinished watches and a canceled final read.
  An interrupted round is no longer checked.

## A leader with slow links

Seed 4865 (`--members 5 --extra-writers 400`) failed with "a connected majority acknowledged no write". The check was left as it was; [slow-leader.md](slow-leader.md) has the cause and the fix.

## Recovery and disk space

Two hours of faults had passed on a release with six faults in restores, forced recovery, backups and disk space. The checker had never left one cluster with room on its disks.

A recovery undoes acknowledged writes on purpose, so one model cannot span it.

| Option | Outcome |
|---|---|
| A separate script with a few keys | Not built. It would not check the recovered cluster under later faults, where the leftover force flag did its damage. |
| A new session after the recovery | Used only for the empty grown cluster. It would not notice lost keys. |
| End the round with the new cluster's first answers, and search the round's model for the revision with exactly those keys | Chosen. The next round starts from them, and the check is part of the saved history. |

The survivor of a forced recovery must lack the last writes, but a round needs every member at its end. So its directory is copied at a kill, and put back after the round.

| Full disk | Outcome |
|---|---|
| tmpfs | Rejected: its pages count against the member's cgroup of 128 MiB |
| A loop device for each member throughout | Not built: every other fault would run on a slower disk, and need root |
| A loop device during the fault, behind a symbolic link | Chosen. A child process holds the mount in its own namespace, and the member reaches it through `/proc/PID/root`, so a killed run leaves no mount |

The quota has a workload of its own. The random one writes megabytes a second and its compactions fail during faults, so no quota both holds it for certain and is small enough to test anything.

Each fault fails on release 0.1.0 (`--seed 1 --faults NAME --duration 5s`):

| Fault | Violation |
|---|---|
| `restore`, `forced-recovery` | Revision 1,096 was served after 1,777, and 1,388 after 1,713. Resumed watches did not end |
| `grown-cluster` | The founder answered a linearizable read at revision 555 after 3,370, and later exited |
| `isolated-backup` | A backup had revision 865 after 1,424 |
| `quota` | `database space exceeded` with one follower stopped |
| `full-disk` | The member exited |

One false alarm: after a restore on one member, the forced recovery gave that member the `--initial-cluster` of the cluster before the restore. When it was wiped, it rightly
refused to join a cluster of another origin. It now keeps its current flags.

## Following the recovery steps, with mistakes

The checker follows the manual, so it found none of these. They came from doing each step on three members with one plausible mistake.

| Mistake | Before | Now |
|---|---|---|
| Restore on each machine without `--initial-cluster` | Three clusters served, with no warning | The first start exits |
| The former members return after `--force-new-cluster` | They acknowledged writes at revision 5 beside the forced cluster | They exit when they reach it |
| The flag is in a configuration that all members share | Each served its own cluster | It has no effect |
| A sole voter starts empty, with its witness | Revision 1 again | A raised revision |
| Restore the highest of the `--allow-stale` backups, as the manual advised | Both survivors gave revision 24, after 25 was acknowledged | The manual prefers `--trust-disk`, which kept it |
| All reboot, and the wiped founder of a grown cluster starts first | | Open: it serves an empty cluster and acknowledges writes until a peer starts |

## Three runs of 30 minutes

Three runs of `levee-bench verify --duration 30m` had no violation at commit 5cee23a. They ran at once, beside other loads, on one 32-core machine.

| Flags | Acknowledged writes | Streamed ranges | Watch events | Faults | Evictions | Snapshots | Peak memory |
|---|---|---|---|---|---|---|---|
| `--seed 1082031 --members 3` | 952,710 | 12,027 | 4,203,354 | 243 | 532 | 126 | 84 MiB |
| `--seed 1082032 --members 5` | 948,614 | 13,167 | 3,897,502 | 237 | 573 | 181 | 82 MiB |
| `--seed 1082033 --members 5 --learners 3 --extra-writers 400` | 10,094,237 | 11,342 | 17,644,256 | 211 | 570 | 227 | 92 MiB |

## Power loss

The clients are idle while a round is checked. In the first attempt, the slow check above made 7 of 16 power losses hit an idle cluster, which
showed only in the members' log indexes. The counted runs use one round that is longer than the whole schedule.

A member's start script deletes the witness, as a reboot would. To show that the procedure can fail, a server was built without the log's `fdatasync`. After one
power loss of all members, one logged that its directory was old, no leader was elected, and the run failed on `recovery`.

Release 0.1.0 lost none of 862,647 writes in 32 power losses. The test was repeated for [recycled log files and partitioned values](partitioned-values.md), with `--memory-budget 256MiB --value-copy-delay 1s`.
The checker's 18 MB of objects never fill a value file of 32 MiB. So the first run added a throwaway client that overwrote 16,000 values of 8 kB, and checked each `prev_kv` and every member's final state.
The second used a build with value files of 256 KiB. Each directory was inspected before its member started again.

| | First run, at 2767d3d | Second run |
|---|---|---|
| `--log-segment-size` | 8 MiB | 4 MiB |
| `verify --duration` and `--round-duration`; `--extra-writers` | 330 s; 50 | 310 s; 20 |
| Power losses of one, three and five members | 5, 5, 6 | 3, 3, 10 |
| Acknowledged writes, none lost | 338,040 + 109,447 | 243,134 |
| Directories after a power loss | 50 | 62 |
| With log files that awaited recycling | 28 | 23 |
| With records of a deleted segment in the last one | Not counted | 19 |
| With an incomplete merge in the manifest | 3 | 5 |
| With a value file that the manifest did not name | 5 | 15 |

The three members of a majority lost power about 0.6 s apart, and all five within a second.

The manual's figures for power loss were recorded at commit 403e7e3.

## Release 0.5.0

`verify --members 5 --learners 3 --extra-writers 400 --duration 20m` passed at d4eaf64 with seed 511229, on a machine that other programs saturated.
Its 67 rounds had 145 faults, 7,770,709 acknowledged writes, 138 installed snapshots and no violation. Memory peaked at 95 MiB.

## False alarms on etcd

Three runs of 60 s (3 and 5 members, 125,000 acknowledged writes, 18 snapshots) gave one kind of report. After it installs a
snapshot, etcd treats an idle watch as being at its last event, and cancels it as compacted although it has already
sent progress notifications beyond the compaction. No event is lost, but the client lists again for nothing. `--etcd` accepts this;
Levee is held to the stricter rule.
