# `--force-new-cluster` stopped a healthy cluster

**Found by** the consensus tester.

**How it showed.** A member that had been stopped while the current leader joined was started with the flag. It served its old data, and all five healthy voters exited with the advice to move their data away.

**Cause.** The member asked only its stored members, needed an answer from the leader itself, and skipped the check for a list of one.

**Fix.** It also asks its callers and the members that the answers list. Any answer that knows a leader cancels the flag, and so does a Verified majority, which covers an election.

A member that is forced during a partition still stops the others when it ends. Letting a cluster with a leader continue was rejected: a lost majority that returns elects one too, and both clusters would serve.

All messages with advice were reread:

| Message | Harm | Now |
|---|---|---|
| Second cluster | "Move the data directory away" came first, also on the side with the best data, and the other cluster logged it as its refusal | Keep every directory; both choices are named; the peer gets no advice |
| Directory of another member or cluster; removed member | "Empty it" | Use a new directory |
| No majority | Every survivor said "force this member" | Names the newest reachable log |
| Old disk of a former sole voter | Called itself a damaged majority with the newest log, and advised forcing it | Start the other members |
| Damaged majority | A restore, which loses more, came first | Current data, then the newest log, then a backup |

**Cost.** Forcing a cluster of one takes one more election timeout.

**Tests.** `TestForceNewClusterHasNoEffectUnderALeaderThatJoinedLater` in `consensus`; `advice_test.go` in `consensus/protocol`.
