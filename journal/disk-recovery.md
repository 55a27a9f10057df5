# Recovering from old, empty and corrupt disks

## The problem

Raft assumes that a member never forgets an acknowledgement or a vote. An operator who restores a copy, wipes a directory or loses a file
breaks that. etcd then panics or loses acknowledged writes, depending on what its leader remembers (etcd issue 13509).
`docs/internals/formats/peer.md` has the rules that Levee uses. This entry says why.

## Options

| Option | Outcome |
|---|---|
| Trust the disk, as etcd does | Loses a write that a bare majority holds. A weaker form remains as `--trust-disk`. |
| Treat every restart as a possible rollback | Safe, but after three of five processes are killed all five must return. |
| Vote again after hearing from voters that intersect every majority; a new node ID for a lost disk | Unsafe. Seven schedules broke it on the real library (commit 984d3ef): delayed acknowledgements and votes, old disks that verify each other after a power loss, a stale `Match`, and a vote request that leaves before its fsync. |
| A witness in tmpfs, a barrier, and a unanimous election | Chosen. A process restart is ordinary Raft. After every machine reboots, every voter must return. |

The abstract model of the chosen protocol (same commit) found no violation with 2 members up to 4 terms, 4 entries and 4 reboots; 3 members
up to 4/4/2 and 4/3/3; and 4 and 5 members up to 2/3/2. It did not cover membership, learners, snapshots or bootstrap.

## The simulation

The production core runs on a simulated clock, network and disk. The network loses, delays, duplicates and reorders, and delivers to a
receiver's later processes. Any write can end the process. It checks that all members apply the same entries, that a request is applied at
most once and never after a refusal, that reads are linearizable, that a term has one leader, that queues stay bounded, and that every member
writes and reads after the faults end.

    go test ./internal/replication/consensus/protocol -run Random -args -schedules 8000

8,000 schedules took 146 s on 8 cores, with no violation in 1.8 million writes, 2.0 million reads, 155,000 crashes, 40,000 lost disks,
34,000 snapshots, 45,000 membership changes and 78,000 elections. After later changes, 5,000 further seeds also passed.

**Random schedules are weak evidence for safety.** Each rule can be omitted in a test. A scripted scenario catches every one; random
schedules catch fewer than half:

| Omitted rule | What its scenario sees | Random schedules that fail, of 200 |
|---|---|---|
| Witness counter | Different entries at one index | 9 |
| Hold vote requests | Two leaders in one term | 0 |
| Incarnation check | The library panics | 1 |
| `Match` check | The library panics | 96 |
| Barrier | A stale read | 0 |
| Catch up before voting | Different entries | 17 |
| Damaged majority waits | Different entries | 0 (outside their fault model) |
| Unanimity | Different entries | 0 |
| Polled incarnation | Different entries | 0 |
| Promote only verified members | No more commits | 0 |
| No campaign in an obsolete configuration | Different entries | 0 |
| A forward is valid in one term | A request applied twice | 6 |
| Read after the term's first commit | A stale read | 7 |

They were good at liveness instead: they found a snapshot deadlock, a stuck read and an unbounded queue (see `retention.md` and `consensus.md`),
and the first item below. The simulation models the handshake and does not run the socket code, which has its own tests.

## What the reasoned rules had missed

- **A founder without entries counted as damaged.** One such member and one wiped member of three then waited for an operator, although
  nothing was lost: 4 of 1,500 schedules. An empty log now counts only together with a cluster ID.
- **A wiped founder of a grown cluster replays a log in which it is the sole voter.** Cut off at that moment, it would elect itself.
  The identity now holds the newest known configuration, and a member does not campaign before it has applied that.
- **The voter with the newest log may not know that its promotion has committed**, and then nobody campaigns. Polls carry the newest known
  membership entry, which raises the receiver's commit index. This was found by reasoning. `TestVoterWithTheNewestLogLearnsOfItsPromotionWithoutALeader` fails without it.
- **A removed member may be the only one that knows of its removal.** It therefore runs until a peer refuses it.
- **A wiped founder's `--initial-cluster` may list only replaced members.** The simulation hid this, because its healing step corrected the
  flags like a helpful operator. `levee-bench verify` found it. An empty member now also asks whoever dials it, and simulated flags never change.
- **A lost identity file stopped the member at every start.** It now sets its data aside and rejoins. A marker forbids it to found a cluster,
  or members that all lost the file would serve an empty store.

## Smaller decisions

- The witness is written with `pwrite`, not through a mapping. One system call is atomic against a kill, where several stores are not, and it
  is negligible beside the fsync that precedes it.
- The witness is named after the member, not its directory. Named after the directory, an old copy at its old path would find its old witness.
  It holds the cluster ID, so that two development clusters with default flags do not mark each other as rolled back.
- `--force-new-cluster` draws a new cluster ID, unlike etcd. It commits the member's whole log, which may conflict with a former peer's.
- A restored log keeps the old cluster's entries, because values live in them. A new member must not replay their membership changes, so
  entries up to `baseIndex` are never replicated.
- `--trust-disk` is off by default, because with it the first table's first row applies. It never trusts a damaged member.

## Three more faults in the rules

An audit of commit 9b7248b found these with scripted scenarios. [second-cluster.md](second-cluster.md) has the others.

| Fault | Cause | Fix |
|---|---|---|
| `--trust-disk` lost a write although every voter returned, the last one election timeout late | The flag made a member Verified at its start, so the first majority elected a leader. | The member stays Recovering, and counts as trusted after its own 60 s. Timing only the candidate would not do: it may have waited for an hour when the other two boot a second apart. The election is unanimous among all present voters, so a newer log wins even on a member without the flag. |
| Members that returned to former hosts were a "damaged majority" | Any witness with another token meant an old disk. | A higher counter on the disk shows that the witness is the old one. That alone fails for a disk that was emptied and refilled elsewhere, whose counter restarted. So a new token raises the counter in proportion to the commit index. A wrong verdict costs little: the member is Recovering either way. |
| Three of five voters, wiped in sequence, dropped a write | One received entry ended the damage of an empty log. | The identity records the empty log, and the damage lasts until the log has a token. |

The last fix also covers the scenario of "no campaign in an obsolete configuration". That check remains, but no scenario needs it alone any more.
Counting every voter with an empty log as damaged, once any member has a cluster ID, brought back the stuck founders above in 2 of 1,000 schedules. It is done only in restored clusters.
