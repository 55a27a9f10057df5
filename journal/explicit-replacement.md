# A restore is told which cluster it replaces

**Problem.** When a member of another cluster dials a restored member, only one of the two clusters may serve. Release 0.3.0 chose from founding clocks, names, URLs, tokens,
the cluster record and whether the restored log had a write. Five tests of it were expected to fail: in three, a backup or two clusters served, and in two, a healthy cluster was suspended.
Each earlier fix had added an input ([the first of them](bugs/former-majority-after-restore.md)).

**Decision.** `replication/identity` compares cluster IDs only. A restore suspends the cluster that wrote its backup, or that `--replaces-cluster-id` names.
If any cluster serves and is not suspended in that way, the restored cluster suspends itself. Both suspensions are stored, and `levee serve --replaces-cluster-id` ends either.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| The named cluster serves at the restore's first start | The restore suspends itself | Suspending the named cluster: an operator who restores one member to repair it would stop a healthy majority, and serve the backup. Waiting with a timeout: the backup serves at that majority's next outage |
| A rebooted restored member has no leader yet | It suspends no caller, because it may be an image of an abandoned restore | Letting both continue until it has a leader: both then serve until the next dial |
| Where a conflict is stored | In the identity at once, then in the log | Only locally: the other restored members resume when the dialed one dies. Only in the log: there is none before the founding |
| The remedy | A flag of `levee serve` | A second restore, which copies all data to change one ID |
| Which dials count | Every dial for a voter | Only those of an advertised URL: behind address translation, or with the default URL, two clusters serve |
| A caller before 0.3.0, which lists no voters | One query for its member list | Counting every call, so that a learner's URL suspends the restore |

**What failed.**

- The `suspend` and `replace` requests were sent once per request timeout. With 48 test processes on one core, a failed connection dropped one in 2 of 45 runs. They are now repeated after an election timeout; 48 of 48 runs passed with 12 processes on two cores.
- Two tests suspended their restored cluster, because their listeners outlive a member and had queued the handshakes of killed ones. The former rules had hidden that with a timeout.
- One run with a learner left over from before a restore never served, and its logs were lost. The first guess was the learner's stale leader, which it presents for up to an election timeout.
  So a conflict that no majority has confirmed is retracted if its callers return without a leader within 5 election timeouts. The guess was not confirmed: 163 further runs without the retraction passed.
  The one other failure, in 114 runs with it, had logs: an unrelated cluster on the same machine listed the member's port.
  Release 0.5.0 was tried on real processes, with one or three restored voters, beside a learner that kept running, resumed from a pause, or restarted. 147 of 150 runs served.
  The other three were ready but accepted no Put, and their logs were not kept. They ran at about the time when the machine's disk was full, and another test raised `NOSPACE`. The 90 runs after that, with logs, all served.

**Cost.**

- That failure is the price of the rule. An unrelated serving cluster that dials a reused address suspends a restored cluster until its operator acts, however old the restore is. Separate peer certificate authorities prevent it.
- A mistaken restore of a cluster's own backup, founded while that cluster is down or paused, suspends it. Before, a restore without writes stopped instead.
- The server has about 240 more lines: the inference is gone, and storage, two changes and the flags are new.
- Requests run no new code. Times for an etcd snapshot of one key, restored on one of three former members, in three alternating runs on four shared cores:

| | 0.3.0 | 0.4.0 |
|---|---|---|
| `levee snapshot restore` | 118, 97, 66 ms | 140, 87, 91 ms |
| From the start to `/readyz` | 1,074, 1,072, 1,084 ms | 1,091, 1,069, 1,087 ms |
| From the start of the former members to the first suspension | 58, 56, 57 ms | 80, 52, 62 ms |

**A former member's suspension is in the log too.** At first only the member that had reached the restore stored it, so the others resumed when that member stopped.
It now marks the voter in the cluster state. The mark is reset when the voter returns. A member requests one such change for each election timeout, because setting and resetting can alternate while a name resolves to both processes.
In the first version, a mark that was applied after the restart with `--replaces-cluster-id`, or by the returned voter, interrupted the clients again. A member now ignores a mark that it knows to be obsolete.

## Four cases that the first version left open

| Case | Change | Cost |
|---|---|---|
| An abandoned restore is started again, suspends the cluster that it names, and serves its backup | Only the process that founds a restore, or has `--replaces-cluster-id`, knows that it is the newer cluster. Any other also suspends itself once it has interrupted a leader or a majority. A cluster that the operator has returned to records the restore's ID, and is then not suspended by it | A former majority that returns after the restored members have restarted stops both clusters until the operator chooses |
| A cluster that the restore does not name elects a leader between two dials | A member that another cluster has refused repeats its probe when it learns of a leader, and handles no message meanwhile | One round of handshakes in that election |
| `--force-new-cluster` ends a suspension | It is refused unless `--replaces-cluster-id` names the restore, also if the member only now reaches it | None for requests |
| An unrelated cluster suspends a restore | `--complete-restore` records that the former clusters are deleted | One more step in a restore. Without it the case remains, because that handshake equals that of a former cluster that the operator has not named |

At first the restore suspended only the first caller with a leader, and then itself. The other former members stored no suspension of their own, which failed a test in 2 of 3 runs. Each caller is now suspended.
A restore's `--replaces-cluster-id` also overrode the other cluster's record at first, so an image that had kept the flag took over. The flag now takes effect once, and never overrides that record.

Rejected by reasoning for the first case: letting the predecessor continue alone, which serves old data when former machines return to a long-restored cluster;
and ordering the two by the time of their last elections, which brings the clocks back.

Three ways to recognize an unrelated cluster were rejected by reasoning, because each lets two clusters serve.
An age limit fails for former machines that return later. Exempting the members that were added after the restore fails when one restored member grows onto the former machines.
Comparing the restore's age with the time since the caller last reached its voter fails for a suspended virtual machine, whose monotonic clock stops.
Ignoring a caller with another token and no shared ancestry was rejected too. A restore of one cluster's backup onto the machines of another has exactly that handshake, and both would serve the same clients.
`TestUnrelatedClusterThatDialsAReusedAddressSuspendsNoRestore` is expected to fail.

## Two suspensions that no rule can avoid

In each row, the two histories leave every running member with the same disk, flags and messages. Only wall clocks differ.

| History in which the suspension is needless | History in which it is needed |
|---|---|
| X has lost a voter. A backup of S is restored at that address, with another token. X dials it | The operator restores the backup of S there in order to replace X, and X returns. Both would serve the same clients |
| F stops. Its backup is restored on one machine as R, and written to. That machine is reinstalled, and F resumes without the flag and is written to. The machine returns to an image of R | The same two episodes in the other order: F is written to and stops, and then its older backup is restored as R. R reboots, and F's majority returns. F would serve without R's writes |

Trusting a restore's `--replaces-cluster-id` to be complete would settle the first row only for restores with that flag, and a mistyped ID would then let both clusters serve.
Comparing the clocks of the last writes would settle the second row, and serve old data after one wrong clock. Both were rejected by reasoning.
The operator supplies the missing input with `--complete-restore`, and with `--replaces-cluster-id` when abandoning a restore.
`TestImageOfTheOnlyVoterOfAnAbandonedRestoreSuspendsNoMajority` is expected to fail too.

## What no restored member can prevent

Each procedure ran ten times against etcd 3.7.4 and Levee. Three members are backed up and killed, and one member is restored at the first one's peer URL. A cluster serves if `etcdctl put` succeeds.

| Procedure, and the failure that was counted | etcd | Levee |
|---|---|---|
| The other two start; both clusters serve at once | 10 | 0, with former members of 0.2.0 |
| The same, one second later | 10 | 0 |
| They then restart while the restored member is down, and serve | 10 | 10 with 0.3.0, 0 with 0.4.0 |
| The two clusters run alternately and never meet; each serves | 10 | 10 |

The first row does not show that the window is closed for 0.1.0 and 0.2.0, only that a new `etcdctl` process did not hit it. Those releases ignore the restore's answer, and announce a leader only with their next dial.
In the last two rows, the running members have the same disks, flags and messages as after an ordinary restart.
