# Calls of package client stayed on a paused member, or returned to it

**Found by** the connector tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a password, 11 to 16 of 60 sessions expired. A read-only `Txn`, `GetStream`, `TimeToLive` and `MemberList` waited 18 s | Only `Range` moved, and clientv3 calls `Authenticate` before each stream | Every request without an effect moves, with the error text that clientv3 repeats for any method. `GetStream` is opened again until its first chunk | `TestOnlyCallsWithoutEffectsLeaveAPausedMember` |
| With one initial endpoint and `AutoSyncInterval`, all 20 sessions expired | clientv3's synchronization notifies nobody, so the only candidate was the paused member | The search for a live member, and the renewals' connections, first adopt clientv3's endpoints | `TestLeaseMovesToAMemberThatAutoSyncHasFound` |
| New Puts timed out 20 s into a pause | The keepalive closed the monitoring connection, and the failed health check counted as an answer | A silent member is checked until it answers or refuses connections | `TestWritesAvoidAPausedMemberAfterTheKeepaliveHasClosedItsConnection` |

The last test first passed without the fix: the simulated connection's `Read` outlasted its `Close`, so gRPC never failed the check.

**Rejected.** Ending a `GetStream` after its first chunk would turn a pause of 2 s into an error, because clientv3 cannot continue it.

**Cost.** A moved `Authenticate` can hash the password on two members.
