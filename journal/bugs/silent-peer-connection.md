# The cutover's own connection delayed the exit of etcd 3.5

**Found by** the tester of the cutover's fixes.

**How it showed.** With etcd 3.5, plaintext peers and SIGTERM, writes paused for 37 s instead of 15 s, and renewed leases ended.

**Cause.** The cutover's silent connection blocked the protocol detection of the peer listener for 5 s. Its close then came too late to prove the exit.

**Fix.** Each plaintext connection sends `GET /version`.

**Cost.** One request a second for each member.

**Test.** `TestPeerMonitorSendsARequestOnEachConnection`.
