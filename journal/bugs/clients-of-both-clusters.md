# Clients that listed both clusters lost leases and tokens

**Found by** the migration and Auth testers. Release 0.4.0 has it.

**How it showed.** With no fault, up to 35 of 40 renewed leases expired before any cutover. With Auth, calls and watches failed with `invalid auth token`.

**Cause.** clientv3 uses a round robin. Each call that succeeds at the source leaves it at the target, where the next renewal stream is refused. Likewise, each token came from one cluster and was shown to the other.

**Fix.** The cluster that does not serve diverts clientv3's calls (`rpc/diversion.go`):

- A watch gets GOAWAY and REFUSED_STREAM, which gRPC repeats elsewhere.
- After a renewal stream, the member also withholds its preface from that host's next connection for 3 s, so the round robin skips it.
- `Authenticate` is refused, unless the client repeats nothing else, and so has no other endpoint.
- Half of the calls with an invalid token are refused instead, so that both kinds of client make progress.

**Failed attempts.** GOAWAY alone still expired 16 to 24 of 40 leases: gRPC does not repeat clientv3's renewal stream, and the next read realigns the round robin. Refusing every `Authenticate` would lock `etcdctl --user` out of a standby. Refusing all connections would do that to every tool.

**Cost.** A new renewal stream can be late by 0.5 s for each member of the other cluster. A login on a standby takes about 0.5 s. Another connection from the same host can get the delay of 3 s instead.

**Tests.** `TestClientOfBothClustersUsesTheOneThatServes` and `TestRenewalsOfAClientOfBothClustersReachTheOneThatServes` in `follow`.
