# Clients that listed both clusters lost leases and tokens

**Found by** the migration and Auth testers. Release 0.4.0 has it.

**How it showed.** With no fault, up to 35 of 40 renewed leases expired before any cutover. With Auth, calls and watches failed with `invalid auth token`.

**Cause.** clientv3 uses a round robin. Each call that succeeds at the source leaves it at the target, where the next renewal stream is refused. Likewise, each token came from one cluster and was shown to the other.

**Fix.** The cluster that does not serve diverts clientv3's calls (`rpc/diversion.go`):

- A watch gets GOAWAY and REFUSED_STREAM, which gRPC repeats elsewhere.
- After a renewal stream, the member also withholds its preface from that host's next connection for 3 s, so the round robin skips it.
- `Authenticate` is refused, unless the client repeats nothing else, and so has no other endpoint. A pause of 0.5 s restarts that count, unless falling timeouts show that the attempts have one deadline. Without that exception, the fault matrix saw logins on a standby fail on an overloaded machine.
- Half of the calls with an invalid token are refused instead, so that both kinds of client make progress.

**Failed attempts.** GOAWAY alone still expired 16 to 24 of 40 leases: gRPC does not repeat clientv3's renewal stream, and the next read realigns the round robin. Refusing every `Authenticate` would lock `etcdctl --user` out of a standby. Refusing all connections would do that to every tool.

**Cost.** A new renewal stream can be late by 0.5 s for each member of the other cluster. A login on a standby takes about 0.5 s. Another connection from the same host can get the delay of 3 s instead.

**Tests.** `TestClientOfBothClustersUsesTheOneThatServes`, `TestStalledClientLogsInOnAStandby` and `TestRenewalsOfAClientOfBothClustersReachTheOneThatServes` in `follow`.

## Open

The tester of this fix found three remainders, and the fault matrix a fourth. Each test is expected to fail.

| Bug | Why it is open | Test |
|---|---|---|
| A lease with a TTL of 2 s, or a `DialTimeout` of 1 s, ends before its first renewal | clientv3 waits 0.5 s after each refused stream. An attempt also diverted `LeaseGrant` like a renewal stream. The test then lost 2 of 240 leases instead of 16 of 80, because a grant that reaches the source first removes no member from the round robin. It was dropped: it does nothing for a stream that reopens, and each grant would drain connections | `TestClientsOfBothClustersKeepTheirLeasesWithShortTimeouts` |
| A watch with the standby's token ends with `invalid auth token` | The source refuses it, and may be etcd. To the standby, a client that cannot reach the source equals one that lists only the standby, which needs its token. An attempt made a Levee source end such a stream with `Unavailable`. The test passed, but a client with a fixed invalid token then got no error, and opened 112 streams in 10 s. etcd cannot be changed in that way | `TestWatchOfAClientOfBothClustersOutlivesTheTokenOfTheStandby` |
| A login without a deadline fails on a standby of an overloaded machine | Pauses restart its count, and clientv3 makes only 100 attempts. Counting across them would give the standby's token to a client of both clusters that opens watches in bursts, whose logins have no deadline either | `TestStalledClientWithoutADialTimeoutLogsInOnAStandby` |
| `GetStream` fails | clientv3 never repeats it, and gRPC does so only once. The attempt below failed | `TestRangeStreamsOfAClientOfBothClustersReachTheOneThatServes` |

The last attempt diverted `RangeStream` like a watch. These are the failures in 20 calls, with one endpoint of the source:

| Endpoints of the standby | Pause between calls | Without | With GOAWAY |
|---|---|---|---|
| 1 | None | 10 | 10 |
| 1 | 0.5 s | 10 | 0 |
| 3 | None | 15 | 15 |
| 3 | 0.5 s | 15 | 14 |

It would also drain the connections of a standby's own readers, because the diversion precedes the request that says whether a read is serializable.
