# A replaced process still voted

**Found by** the consensus tester and the tester of suspected faults, independently.

**How it showed.** An empty process took the peer URL of member `c` while the first still ran, as after the forced deletion of a pod. `a` and the new `c` acknowledged a write. `b` and the old `c` then elected a leader,
returned the old value to a linearizable read, and acknowledged other writes at the same revisions. The same happened when the first process was only paused, after `member update`, and when an original directory started again after its copy had run elsewhere.

**Cause.** Admission gave a node ID a new holder, and revoked none. Each peer chose a holder by itself, from its connections.

**Why the state hash stopped nobody.** The members' logs of a repeat on release 0.2.0 show two leaders of term 4: `b`, elected by the old `c`, and the new `c`, elected by `a`. `a` changed its leader at every heartbeat, and so confirmed the reads of both.
A member learns the majority's hash only from its own leader, and `b` was its own. It counted itself against `a`, never heard from the other leader, and logged a dispute. At that time a disputed member kept serving.

## The fix

A barrier names the member that it admits. Its index and term are that member's *epoch*, which the admitted process stores as its token. The cluster state holds the applied epochs, so snapshots carry them.

- A response counts only if its epoch is at least the sender's latest barrier in the receiver's **log**. The barrier commits on a majority without that member, so every quorum with the predecessor has a voter with the barrier. That voter does not count the predecessor, and elects only a candidate that has the barrier too.
  It may not know that the barrier has committed, so the applied state would not do. A truncated barrier has admitted nobody, and stops counting.
- A request carries the epoch that it is meant for. Otherwise a predecessor would take the commit index of its successor's heartbeat for its own log, and commit entries of a lost term. It also learns this way that it must recover.
- A unanimous election admits processes before their barrier commits. A Verified voter that had granted its vote, but lacked the barrier, could still form a quorum with a predecessor. So every voter gives up its witness with that vote.

| Rejected on paper | Why |
|---|---|
| The barrier names the process's random token, which the handshake presents | A delayed admission request names a revoked process again, which then helps to commit its own barrier. |
| The barrier is a configuration entry | The library allows one at a time, and none before a new leader has applied its log. |
| After a unanimous election, commit only once every voter has the barrier | One lagging or full disk would stop the cluster after every power loss. |
| The revoked process exits | An original that starts after its copy would need a second start. |

A delayed admission request would revoke a process that was admitted meanwhile, so a request is valid in one term only.

**Cost.** Format 3: a new entry, a field for each member, and 16 bytes in the Raft messages of a member that has an epoch. Each admission writes the identity on every member. A start reads the unapplied log twice.
If the winner of a unanimous election fails before a majority has applied its barrier, every voter is needed again, also those that were Verified before. A stray second process that reaches the leader makes the first one recover.
Admissions before format 3 revoked nobody, which [needed another fix](replaced-before-epochs.md).

## Tests

In `consensus/protocol`, `replacement_scenario_test.go` has ten scenarios with two processes of one member. `TestReplacementScenariosNeedEpochs` and `TestEachOmittedRuleIsCaught` show that all but the truncation fail without the rule.
`TestRandomReplacements` adds such processes to the random schedules. Without epochs, 73 of 200 schedules failed. With them, 1,500 had no violation of safety or liveness. Seed 311 exceeded the simulation's bound on a stalled disk's queue by 1%, because of [old heartbeats](old-heartbeats-queue.md).
The `replace-process` fault of `levee-bench verify` reports violations on release 0.2.0 with seed 1.

Two older scenarios changed. "Unanimous vote request reaches a later process" relied on a voter that stayed Verified after its vote; it now delays both requests. Epochs also drop a dead process's late acknowledgement, so a late admission request now shows that the incarnation check is needed.
