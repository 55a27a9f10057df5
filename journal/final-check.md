# An independent check of release 0.4.0

**Problem.** Each feature's tests come from its author, and mostly run that feature alone. This check was written separately from the code and from `levee-bench verify`.
It runs the features together, under load and faults, and compares what clients saw with the manual. Its programs are not in this repository.

## Method

About 120 clients call real member processes, and every request and response is recorded with its times. Two watches of all keys give the order of revisions, from which a model
of the store is built. Each revision must be the effect of exactly one request, and each response must equal the model at its revision, in real-time order.
Up to three faults overlap: SIGKILL, SIGTERM, SIGSTOP, reboots, power loss, empty and old disks, partitions in one or both directions, delays, leader transfers and member replacement.

| Promise | What the record must show |
|---|---|
| Acknowledged writes are kept; reads are linearizable | Each write is at its revision, once. A refused write has no effect. No answer precedes a revision that any client had seen |
| A streamed range has one revision | Each stream equals the model, and a failed one is a prefix of it |
| A watch has no gap or duplicate, and names its last revision | Each event, `prev_kv`, progress response and cancellation equals the model, also through clientv3 and package `client` |
| No member exceeds its budget | Its cgroup's usage stays below it, and its pools are empty after the load |
| A renewed lease does not expire | No key is deleted within a TTL of an acknowledged renewal |
| Auth | After a revocation has returned, that user's writes have no effect, and its reads and watches get nothing newer. Nothing is denied before it |
| JSON gateway | The same checks of transactions, ranges and watches |
| Lock and Election | Each owner has the oldest key at the response's revision. A holder's key stays until it releases it or its lease can have expired |
| Tenants | A refused request has no effect. The leases never exceed the limit. Every member's count of stored bytes equals a read of the prefix |
| Standby and cutover | The standby's serializable reads equal the source's model, while the command and members of both are killed. After a cutover under writes, no acknowledged write or event is missing |
| Continuous backup, and restores to a revision or time | Restored keys, history and lease attachments equal the model, while `levee backup` is killed. A restore to a time has no later write |
| Demotion and `declare-lost` | The first five rows, while voters reboot or lose their disks beside a demoted one, and while a lost voter returns with its data |
| Rolling upgrade from 0.3.0 | The first five rows, while members change releases in both directions. The format version then rises |

**The checker can fail.** It edits a real record in 30 ways, such as a lost write, a second lock owner and an event after a revocation, and it reported each. No such edit covers the checks of the cutover, of tenants or of restore times.

Scripts also follow the manual's procedures, and try to break this release's fixes:

- Data and backups of 0.1.0, 0.2.0 and 0.3.0 are unchanged after 25 kills during the first starts.
- Eight moves in a row between etcd, Levee and standbys reuse no revision, and a watch after a lost revision ends as compacted.
- Former members that were paused during a restore answer none of the calls in their sockets.
- A lease expires under `NOSPACE`, after a fence, and after its user was deleted.
- A paused gateway client is told its last delivered revision.
- While one member runs 0.3.0, each new feature works or is refused, and no member exits.
- A prefix and a cluster are restored after a mistaken delete, and a missing or truncated object gives no partial restore.

## What it found

| Finding | Cause | Why the tests had missed it |
|---|---|---|
| With Auth on, every member exited at one log entry, at every start. It took 5 s of load | Adding a permit overwrote the command. After a temporary refusal of disk credit, the same bytes were proposed with a second permit | Auth and disk credit were tested apart |
| A lock's holder lost its key, so two clients could hold the lock | Two calls had one lease, as after a timeout. The canceled one wrote the key last, and deleted it after the other had acquired the lock | It needs the calls' writes in reverse order. It was found by reading, then scripted, and also appeared once under random faults |

Both were in unreleased code, and are fixed, each with a test.

Two findings lose no data, and are open:

- With Auth on, a clientv3 watch ended with `invalid auth token` in one of three cutovers. Probably it reached the target before another call had renewed the source's token.
- `make storm` timed out once at its start. `levee-bench` leaves its members' files in the default witness directory. A member drew the name and peer port of an earlier run, and waited for that run's voters.

Other reports were errors of the checker: it took the header of an `Observe` response for the event's revision, and audit records of a fence for corruption, and its own shell sent SIGHUP to a paused member.
Once it missed a planted early expiry, probably because it had edited only leases that were revoked. It detected that with the same seed after the edit left out the leases of locks.
Its first schedules never caused a demotion, because other faults kept changing the leader or stopping the cluster. It now counts the demotions.

Two of the 106 scripts that reproduce earlier bugs could no longer reach their condition. One waited for a window update that a member now sends only after input.
The other filled a disk, but not the member's preallocated reserve. Both pass with their setup corrected and their checks unchanged.

## Results at d0d3e9d

These ran beside each other on one 32-core machine.

| Check | Result |
|---|---|
| `levee-bench verify --members 5 --learners 3 --extra-writers 400 --duration 20m`, seed 51274 | No violation in 69 rounds with 9.6 million writes. It was stopped after 27 minutes, before its time under load had reached 20, so it gave no final verdict |
| Recorded histories: nine configurations, in runs of 45 to 105 s under load, with 540,000 acknowledged writes and 7.8 million events | No lost write and no wrong answer. One of the two cutovers had the watch error above |
| The 106 scripts of earlier bugs, and the 8 new ones | All hold |
| `make storm` in a fresh clone | The timeout above, and then a valid run |
| `levee dev` from the `make dist` archive, outside the checkout | Serves, and stops on SIGINT |

## Not checked

A follower that is paused for ten minutes at full load, data sets of gigabytes, cgroup v2, an S3 bucket, JWTs, tenant priorities, and a live migration from etcd under these faults.
