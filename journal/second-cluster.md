# Keeping recovery from starting a second cluster

## The problem

Two paths let one member elect itself while its cluster ran without it. Both were reproduced with processes at commit 9b7248b.

- `--force-new-cluster` took effect at every start. After four corrupt bytes, a forced member restarted in the same process, forced an empty log, and answered a linearizable read with 0 of 100 keys.
- The founder of a cluster that grew from one member restarted with an empty or old disk and no witness. In 12 tries it founded a second cluster 5 times, replicated under another cluster ID 5 times,
  lost a write once and panicked once. It elected itself within a tick, and its peers dial every 200 ms.

Random schedules reached neither: they never force a cluster, and never damage a cluster that once had one voter.

## Forcing once

| Option | Outcome |
|---|---|
| Clear the flag before the restart in the same process | Leaves the flag in a unit file. Together with the chosen option it is harmful: that restart would count as a start without the flag. |
| Exit after forcing, or make it a subcommand | Safe, but breaks procedures written for etcd and for 0.1.0. |
| Force only if no peer answers | After a power loss, the first member to boot would force. |
| Record in the identity that the last start had the flag | Chosen. The identity outlives a corrupt log. A second recovery needs one start without the flag, because a left flag with dead peers looks exactly like a deliberate one. |

A new or restored identity counts as having had the flag; otherwise an emptied member would adopt its cluster and then force it. The flag also used to override the witness's voter count, so a left flag
founded an empty cluster. That now takes deleting the witness.

The record is missing in an old copy and in a directory of 0.1.0. So the member first asks its peers, and ignores the flag if one leads. Exiting there was rejected: a service manager would retry until it met an election.

## The replaced cluster

Asking for a leader was not enough. With all three members stopped, two more cases served several clusters: the old majority returned beside the forced member, or all three had the flag.

| Option | Outcome |
|---|---|
| The forced member stops when the old cluster calls | One forgotten machine would undo the operator's decision, and lose the writes since. |
| The old members stop at any `other-cluster` refusal | One member with a wrong data directory would stop a healthy majority. |
| They stop if the refusal names their cluster as replaced, at a voter's URL | Chosen. A forced learner, or a forced copy at another address, stops nobody. |

Members with the flag now answer queries while they ask, for a whole election timeout, and none forces if it meets another. Choosing one by ID was rejected: it may lack acknowledged writes,
while an ordinary election loses none. A restore does not stop the old members, because nothing checks beforehand that they have no leader.

The list of replaced clusters was first kept in the forced member's identity. A member that had joined later lacked it. Once that one voted alone, a call from the original cluster stopped it
as a second cluster. The list is now part of the cluster state.

## An empty directory with a witness

A sole voter whose volume was not mounted founded an empty cluster at revision 1.

| Option | Outcome |
|---|---|
| Always exit | Breaks deleting the directory on purpose, which etcd allows. |
| Always raise the revision | Still serves an empty store. When the volume returns, watches wait at a revision that the real cluster never reaches. |
| Exit if the same path is on another device, and otherwise raise the revision | Chosen. A mistyped `--data-dir` still looks deliberate. |

## The founder

Nothing distinguishes a cut-off former founder from a real cluster of one, so it can only wait and then detect. It waits one election timeout, at least 2.5 dial intervals. That is the cost:
a cluster of one starts 1 s later, the first time and after a reboot. With it, the reproduction passed 12 of 12 tries.

An empty founder draws a new cluster ID, which a handshake notices. An old disk keeps the ID, and that is the hard case:

| Option | Outcome |
|---|---|
| A new cluster ID at each unverified self-election | Clients would see the ID change at every reboot, and learners would be refused. |
| Stop when an unknown member calls | Misses a second cluster that has rebooted, which looks like an ordinary old disk, and a caller that the copy knows as a learner. It remains for callers of 0.1.0. |
| Compare committed (index, term) pairs and member lists in the handshake | Chosen, on both ends, because the member that is ahead may be the only one that can tell. |

The comparison alone is not enough. A copy taken at a shutdown and its original both continue in the same term, so equal pairs name different entries.
An unverified sole voter therefore skips a random number of terms. Two branches collide with a probability of about 2⁻²⁰ per term in use.

The stop is recorded in the identity. Otherwise each restart would be Verified, and would serve until the next call. A member that has learned its cluster ID since a handshake checks it again for each message.

One wrong guess: the newest committed entry that any peer had presented was first kept as one maximum. A late handshake from an earlier restore of the same backup then blocked the election for good.
It is now kept per peer, and replaced at each handshake.

That left two faults, which were fixed later: [a founder after a reboot](bugs/founder-after-reboot.md), and [a second cluster that has grown](bugs/grown-second-cluster.md).

## Two processes of one member

Each handshake used to displace the member's other process, and an empty one made the leader start a new term. Now a dialer is refused while another process of its member is connected.
A process that answers a dial at the member's URL still displaces the other, so a restart does not wait for dead connections to time out.
The refused process waits instead of exiting, because a replacement may start just before its predecessor ends. The witness's lock cannot do this job: it covers only one host.
