# A standby refused the logins of its own clients

**Found by** the tester of the fixes for overload and standbys. No release has it.

**How it showed.** A client that listed only a standby, and started 50 reads a second, never renewed its expired token. `etcdctl --user` failed on a standby of seven members, or of five behind a round trip of 20 ms.

**Cause.** [A standby answers a login](clients-of-both-clusters.md) only after 16 consecutive attempts on one connection. Each read reset that count, and the round robin of a large cluster spread the attempts over too many connections.

**Fix.** Other calls do not reset the count of a connection on which the standby has answered a read. With over three members, the required count is 48 divided by their number.

**Rejected.** Ignoring other calls on every connection: a busy client of both clusters would get the standby's token.

**Cost.** A client of two large clusters gets the standby's token more easily. A busy reader whose connections have had no answered read still waits for a pause in its reads.

**Tests.** `TestReaderOfAStandbyLogsInBetweenItsReads`, `TestLoginSucceedsWithinHalfOfItsAttemptsInAClusterOfAnySize`.
