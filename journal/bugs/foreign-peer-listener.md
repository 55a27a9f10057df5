# Another program at etcd's peer URL counted as a running member

**Found by** the tester of the cutover's fixes.

**How it showed.** With HAProxy at the peer URL, or the target at `https://localhost:PORT`, the cutover failed after etcd had exited, and neither cluster accepted writes.

**Cause.** A connection that stayed open for 2 s counted as a running member, and HAProxy retries for 3 s. Any listener at an `https` URL counted as etcd's.

**Fix.** That test waits for 4 s. The target's own peer URLs, and a listener without TLS at an `https` URL, do not count.

**What remains.** A proxy that keeps a connection without a backend for over 4 s looks like a paused member, and another TLS server like a running one. The cutover then leaves the decision to the operator, which is safe.

**Cost.** Without a proof of the exit, writes pause up to 2 s longer for each peer URL that still accepts connections, because they are tested in turn. Before the fence, the cutover lists the target's members, and attempts a TLS handshake at each `https` peer URL, which etcd can log as rejected. A peer URL of etcd that equals one of the target's proves no exit, so writes pause for `--stop-timeout`.

**Tests.** `TestCutoverPromotesAfterItsTimeoutIfAPeerURLIsNotEtcdsListener` and `TestPeerMonitorOmitsTheTargetsListener`.

**Without the fix.** With the wait of 2 s, the first test's case `proxy` fails, and without the TLS handshake its case `https`. The second test fails if the target's peer URLs count.
