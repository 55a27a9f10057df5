# An abandoned restore served, and suspended the cluster in use

- **Found by** the tester of the known bugs.
- **Symptom.** A restore shared one machine with the cluster that the operator had returned to. Its other two members started again, answered with old data and acknowledged writes, even after `--replaces-cluster-id`.
  Its third member then suspended the cluster in use.
- **Cause.** Only the called member judged a handshake, and the cluster in use dialed neither of the two.
- **Fix.** A refusal carries the acceptor's credentials. A restored dialer suspends its own cluster if its predecessor has a leader at a voter's URL, or has replaced it.
  A member that last ran in another cluster suspends no caller before it is Verified.
- **Not covered.** Clusters on disjoint machines never meet, and an acceptor of 0.4.0 sends no credentials.
- **Cost.** A machine that returns to the predecessor's directory, and reaches a leader of that cluster, suspends the restored one.
- **Test.** `TestAbandonedRestoreSuspendsItselfAndNotTheClusterInUse`.
