# A cutover took a lost connection for the stop of etcd

**Found by** the test of faults at each step of a migration.

**How it showed.** The cutover was cut off from etcd during its stop command, which sent SIGTERM, and its connections were reset. The target served while etcd still renewed a lease, so a lock had two holders.

**Cause.** A member counted as stopped once the cutover's stream had closed and new connections were refused. After SIGTERM, etcd refuses connections for about 7 s while it serves its open streams, and the network can close a stream too.

**Fix.** If the cutover was paused or reached no member for over 2 s after its last check, it waits for `--stop-timeout`, and at least 10 s, before it promotes the target.

**Cost.** Writes pause that much longer after such a fault.

**Still open.** A reset during those 7 s that follows no silence of all members. If it comes with the signal, the client port shows the same as after SIGKILL: closed streams, then refusals.
Waiting in every cutover would close this gap, and raise the pause after SIGKILL from about 1 s to 10 s. That was not tried.

**Tests.** `TestPartitionDuringAGracefulStopIsNoProofOfTheStop`, and the expected failure `TestResetDuringAGracefulStopIsNoProofOfTheStop`, in `test/migration`.
