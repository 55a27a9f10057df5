# A leader whose entries were lost kept leading

- **Found by** the history tester.
- **Symptom.** With the leader's peer packets above 1,400 bytes dropped, two healthy voters acknowledged no write in 45 s. etcd fails in the same way.
- **Cause.** Heartbeats have their own connection, and reset every election timeout and kept the leader's quorum active. A failure of the connection for entries was ignored.
- **Fix.** A leader stops its heartbeats when failed replication connections leave it no majority, and nothing has progressed for three election timeouts. Followers report their own connection, which covers
  the other direction. A transfer would not work, because it waits for the successor to have every entry.
- **Rejected.** Stepping down whenever the commit index stands still. It also does that when all disks stall, during a snapshot that the quorum needs, and while a large entry crosses a slow link. An election
  then cancels the work, and ends the reads too: a new leader serves none before its first commit. None of those cases closes a connection.
- **Cost.** Writes resume after the connection's timeout, the three election timeouts and an election. If every link loses large packets, each stalled write causes an election.
  [Another rule](follower-requests-lost.md) covers a leader that still commits.
- **Test.** `TestLiveness`: the cases of lost large messages; `TestLeaderWhoseEntriesAreLostStepsDown`.
