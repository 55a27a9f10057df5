# A learner that restarted empty caused an election

- **Found by** the tester of known suspects, and the core tester.
- **Symptom.** Each empty restart of a learner raised the term by two. That canceled a voter's snapshot, which never completed, and restarted the TTL of every lease.
- **Cause.** The Raft library never lowers a member's acknowledged index within a term, so the leader started a new term for any member that had lost entries.
- **Fix.** For a member without a vote, the leader removes and adds it in its own copy of the library's configuration, which resets that index. No commit has counted it.
- **Failed attempt.** The reset alone was unsafe. The new term had also made the learner drop delayed heartbeats, whose commit index is meant for its former log; in the simulation the library panicked on one.
  In the term of its barrier, a member now drops a heartbeat that does not carry its epoch.
- **Cost.** None. It needs epochs, so the election remains until the cluster has format version 3.
- **Test.** `TestLiveness`: "learner restarts empty".
