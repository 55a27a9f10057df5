# Overload that nobody chose

## Problem

Release 0.1.0 passed 23 overload cases, and four loads that were not among them killed a member. Each case had been written for a pool that existed,
so the list could not find memory that no pool covered.

## What is drawn

| Option | Outcome |
|---|---|
| Every call draws its own options | Not built. The known kills need thousands of clients that want the same resource, such as a sort buffer, and a uniform mix has a few dozen of each |
| Each group draws one to four sequences of options, and its calls differ only in their keys | Chosen. The options and the keys come from two generators |

Sizes are log-uniform, but one draw in four is in the top eighth of its range. Otherwise a key of nearly 8 KiB would occur in under 2% of the tables, and hardly ever together with the most clients.

## Verifying answers for an hour

The other cases run beside the storm's traffic, whose history grows with time, so this one has its own cluster. Each round writes its keys once, before the clients start, so every read of them
has one right answer, whatever its options. Keys and values are functions of an index, so the model takes 40 bytes a key. Responses are parsed as they arrive, because thousands of clients may each ask for a gigabyte.

In the first version, five of seven rounds verified no answer, because their clients were stalled, refused or writers. Every round now also has four fast readers.

## Accounted and live memory

Live memory dates from the last garbage collection, and accounted memory is current. After a load ends, their plain difference would be the whole load. So each sample is compared with the
highest accounted memory since 2 s before its collection. Only an excess of live memory fails: a reservation is an upper bound, and may be far above its use.

## Findings

On release 0.1.0 with 128 MiB, seed 2 caused an OOM kill in round 3, after 53 s; that round has 69 connections that send and never read.

On the first version of the ledger, before the transport was changed:

| Seed, round, budget | Load | Result |
|---|---|---|
| 10, 3, 128 MiB | 654 clients on one connection, with a timeout of 4 ms | 98% of the budget |
| 30, 18, 128 MiB | 147 connections that never read, among others | 171%, with 140 MiB in sockets |
| 31, 14, 512 MiB | 2,016 connections that grant leases and never read | 262 MiB of live memory that was not accounted |
| 31, 18, 512 MiB | 701 connections that send `Txn`s of 286 kB, among others | 99%, with 228 MiB in sockets |
| 31, 7, 512 MiB | 4,547 connections with mutual TLS | 4 of 45 health checks failed |

Cgroup v1 charges sockets apart from the memory limit, so those members survived.

After the socket buffers were bounded, two more faults showed:

- **A leak.** In seed 31, the unaccounted memory rose with nearly every round, to 232 MiB after 14, and seed 30 ended with an OOM kill in round 20. The pools were empty after each round, so the check of
  released reservations passed. A heap profile without clients held the TLS state and read buffers of thousands of closed connections: one that was closed with unread input kept requesting the next sweep.
  A repeat of five rounds on a newer build passed that condition, which looked like a fix and was merely too short.
- **A false `DeadlineExceeded`**, for a few of over 100,000 calls that had no deadline. grpc-go writes that status if a stream's context ends between its admission and its handler, as a preemption could cause.

With both fixed, these rounds still failed. Each run had one member, and shared an 8-core virtual machine with its clients and another run.

| Seed, rounds, budget | Result |
|---|---|
| 30, 18 and 19, 128 MiB | 97% and 88% of the budget, with 147 and 628 connections that never read |
| 30, 5 of 23; 60, 6; both 128 MiB | The established client was not served for 10 to 18 s, at times with refusals from `read_streams` |
| 71, 9, 2 GiB | It was not served for 99 s. Apply stood still while the round deleted and compacted the 221,000 keys of 4 to 8 KiB of the round before |

## Long runs

One member on an 8-core VM. None had an OOM kill or a wrong answer.

| Commit | Budget | Seed | Minutes, rounds | Rounds above 85% (peak) | Gaps above 10 s (longest) | Other |
|---|---|---|---|---|---|---|
| 5570575 | 128 MiB | 5674745873452192445 | 55, 189 | 18 (95.8%) | 8 (39 s) | Health checks failed in 3 rounds |
| 5570575 | 512 MiB | 18262243651182422655 | 53, 169 | 4 (89.0%) | 12 (49 s) | The same; up to 93 MiB unaccounted; in round 143 an overloaded member refused a backup with `FailedPrecondition` |
| 5570575 | 2 GiB | 14210341285640365491 | 8, 15 | 0 | 2 (18 s) | Ended by the hang of [apply-stalls.md](apply-stalls.md) |
| 976642c | 128 MiB | 17623101175924431679 | 25, 98 | 8 (92.2%) | 0 | |
| 976642c | 2 GiB | 7437443167994077726 | 25, 67 | 0 | 5 (20 s) | |
| 6c93261 | 128 MiB | 5674745873452192445, from round 58 | 16, 65 | 1 (86.2%) | 0 | One health check failed |

The first run's excesses began only after 19 minutes. The live member then had 8 MiB of heap profile records, which the runtime never frees, and 10 to 13 MiB of free slots in its spans.
6c93261 disables that profile without `--enable-pprof`. The same 65 rounds had 10 excesses before and one after, but the second process was also younger, so the gain is not isolated.
The monitor counts free slots as room for garbage, although only objects of the same size can use them. That is the next suspect. Counting them as live would withhold memory after every collection.

## Focused rounds

Testers then killed members with seven loads that hours of random rounds had not drawn, because each needs a data set, a call and a speed together.
Adding them to the lists of calls and speeds would have changed the rounds of every recorded seed. So they are further rounds with indexes of their own, and a test fixes the earlier ones.

These runs had one member each, on 20 cores with a load average of 60 to 220. None had an exit or a wrong answer. Most had service gaps, of up to 34 s, or failed health checks.

| Build | Budget | Seed | Minutes | Rounds above 85% (peak) |
|---|---|---|---|---|
| Before the fixes below, without focused rounds | 128 MiB | 2870389713620498087 | 53 | 2 (97%) |
| | 128 MiB | 5674745873452192445 | 53 | 3 (87%) |
| | 128 MiB | 17623101175924431679 | 53 | 1 (87%) |
| | 512 MiB | 18262243651182422655 | 53 | 0 (80%), with up to 109 MiB unaccounted |
| The same, with focused rounds | 128 and 512 MiB | 9001 and 9003 | 27 | 0 (82%) |
| With [bounded block and value buffers](bugs/allocation-bursts.md) | 128 MiB | The first three, from rounds 66, 68 and 60 | 30, 30 and 16 | 0 (80%) |
| | 2 GiB | 9005 | 16 | 1 (96%), by [TLS handshakes](bugs/tls-handshake-memory.md) |
| With that fix, and [that for closed connections](bugs/refusal-memory.md) | 128 and 512 MiB | 9009 and 9007 | 6 | 0 (78%) |
| | 2 GiB | 9005, round 1000013 three times | 2 | 0 (65%) |
| With all fixes, at a load average of about 50 | 128 MiB | 2870389713620498087, from round 136 | 9 | 0 (76%) |
| | 2 GiB | 9011, from round 1000013 | 9 | 0 (75%) |

The last run had service gaps of 22 to 56 s in six successive rounds. Four of them began by deleting the previous round's long keys, up to a gigabyte or more, which [blocks apply](apply-stalls.md). No earlier build ran that seed.

## Seven runs of one hour

The first seven, at d5fe126, took at most 82.9% of the budget. Their limits:

- Seven runs shared 10 cores, on a machine with a load average of up to 350. They completed 56 to 96 rounds, about half as many as earlier runs.
- An unrelated test filled the disk in minute 39. Every member raised `NOSPACE` and kept running. The alarms were disarmed seven and a half minutes later, and the runs continued. Three of them report that error as not retryable.
- The unaccounted memory nearly reached its limit: 67 MiB in 512 MiB (seed 31085502, round 5), and 186 of 220 MiB in 2 GiB. Those rounds have no load in common.
  A collection counts what is allocated while it runs as live, which could explain that on starved cores. No profile was taken.

These runs continued some seeds in new processes, on 12 shared cores. None had an exit, a wrong answer, a hang or a failed health check. Two were stopped early for their disk space.

| Commit | Budget | Seed, first round | Minutes, rounds | Peak | Longest gap |
|---|---|---|---|---|---|
| 4ae27f0 | 128 MiB | 2870389713620498087, 125 | 28, 56 | 84.2% | 14 s |
| 4ae27f0 | 512 MiB | 18262243651182422655, 34 | 13, 24 | 78.3% | 17 s |
| 4ae27f0 | 2 GiB | 31085503, 22 | 13, 23 | 76.7% | 17 s |
| 4fd9765, at a load average of about 50 | 128 MiB | 17623101175924431679, 61 | 15, 41 | 80.0% | 5 s |
| The same | 128 MiB | 5674745873452192445, 140 | 15, 32 | 80.7% | 9 s |

The 84.2% were in round 138, which once reached 97%. As the first round of a process it reached 71 to 73% in four runs, so the preceding rounds matter.

The seven runs of the [manual](../docs/internals/overload.md#random-overload), at commit b6697a1:

| Budget | `--seed` | Peak memory | Unaccounted memory above its limit | Gaps above 10 s (longest) | Rounds with failed health checks |
|---|---|---|---|---|---|
| 128 MiB | 41085501 | 84.1% | | 5 (32 s) | 0 |
| 128 MiB | 2870389713620498087 | 81.4% | | 3 (14 s) | 0 |
| 128 MiB | 17623101175924431679 | 80.0% | | 2 (13 s) | 1 |
| 128 MiB | 5674745873452192445, `--first-round 58` | **85.3%** | | 6 (13 s) | 0 |
| 512 MiB | 41085502 | 83.6% | 2 rounds, up to 126 MiB | 6 (19 s) | 2 |
| 512 MiB | 18262243651182422655 | **85.3%** | 2 rounds, up to 117 MiB | 16 (20 s) | 0 |
| 2 GiB | 41085503 | 84.2% | 1 round, 227 MiB | 33 (88 s) | 1 |

That commit [overstated unaccounted memory](bugs/unaccounted-memory-across-scrape-gap.md) when a member answered no scrape while its clients left.

Two of those seeds were started again for release 0.5.0, on four loaded cores, and stopped after 2 minutes for their disk space. The longest gap was 0.4 s in 2 GiB (41085503), and 1.5 s in 512 MiB (18262243651182422655).
Neither reached the deletion of its largest table, so they do not show that the gap of 88 s is gone.

With the [fix for back-pressure](bugs/back-pressure-stops-all-writes.md), 18 rounds of seed 41085503 ran in 2 GiB on two cores: 1000015, 17, 1000025 to 28, 1000035 to 41, 1000041 and 42. The longest gap was 3.9 s.
Round 42 began by deleting 400 MiB of keys of 8 kB, with a gap of 0.7 s. Its first six rounds in 512 MiB had at most 4.0 s. So the gap of 88 s did not recur.
The seed's largest tables have 1.4 GiB of keys. They remain untested, because these runs were stopped at 3.4 to 4.5 GiB of disk space.

Seed 790060384 had one further gap in 128 MiB at 8f7433be: 10.0 s in round 41, while the 8,192 clients of another test shared its two cores. Reads timed out, and back-pressure delayed nothing.
Without that test, the round had 0.6 s alone and 1.6 s in the whole run, at 0dabaaef.

## An invalid run with five members

`--case random --duration 30m --seed 4101`, with five members of 2 GiB at a load average of 95, was **invalid** for two reasons. It had no exit, wrong answer or hang, and peaked at 81.1%. It has not been repeated as a whole.

| Round | Result | Cause |
|---|---|---|
| 1000001 | 259 MiB unaccounted, against a limit of 220 | In the replays, [released watch buffers](bugs/released-watch-buffers-stay-live.md). Fixed |
| 4 | 103 MiB | In the replays, the [stacks of ending streams](bugs/goroutines-of-waiting-watch-streams.md). Open |
| 10, 13 | 153 and 176 MiB | Unknown. One replay each, with one member and that fix, had none |
| 16 | Its clients did not start within 12 minutes | Very likely `NOSPACE`, see below |

Round 16 began to load 1.4 GB of keys at 14:15:24, and other tests found the shared disk full at about 14:16:50. The run probably took much of that space itself: replays of a round like the preceding one needed 3 to 5 GB per member.
The members' logs were deleted with the run, so the alarm was not observed. It was reproduced with five members of 512 MiB on an ext4 image of 8 GiB, which another program filled for 30 s while round 16 loaded its keys:

| Step | Observation |
|---|---|
| The disk is full | All five members are Low, and `NOSPACE` is raised. Puts fail. Reads, a delete and `/readyz` succeed |
| Space returns | All are Available at the first check, 1 s later. The alarm stays, as [documented](../docs/recovery.md#writes-fail-with-database-space-exceeded), and the load makes no progress for the next 55 s |
| `etcdctl alarm disarm` | The next Put succeeds. The round completes without a wrong answer, and fails only for its service gap |
| No disarm, with a shorter `--timeout` | `start the random clients: Start: context deadline exceeded`, as in the original run |
| The disk is not filled | The round is valid |

The random case never disarms an alarm, and retries its load until the timeout without printing the errors. So a disk that is full for a moment ends the run.
