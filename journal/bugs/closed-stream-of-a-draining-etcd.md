# A cutover took a lost connection for the stop of etcd

**Found by** the test of faults at each step of a migration.

**How it showed.** The cutover's connections were reset after its stop command had sent SIGTERM. The target served while etcd still renewed a lease, so a lock had two holders. An etcd with several client listeners did the same without any fault.

**Cause.** A member counted as stopped once the cutover's stream had closed and new connections were refused. etcd's `Close` drains its client listeners in turn, each for 5 s and two election timeouts, and a draining listener refuses connections while it serves its streams. No client can learn the number of listeners.

**Fix.** etcd closes its peer listeners last. The cutover keeps an idle connection to each, and promotes once it has ended with a FIN and a new one fails. A firewall sends no FIN, and a proxy that resets connections accepts new ones. Without that proof it waits for `--stop-timeout`, at least 15 s, and then fails if a peer listener is still open.

**Failed attempts.** Waiting only after 2 s of silence missed a reset without one. Waiting in every cutover has no safe bound, and ends short leases: see the last rows of the table in [the manual](../../docs/migration.md#stop-etcd).

**Cost.** None after SIGKILL with direct peer URLs. After SIGTERM alone, the pause lasts until the exit, which a leader's transfer to a member that has exited delays by 7 s. With unreachable or proxied peer URLs, writes pause for 30 s by default, and clientv3 gives up leases with shorter TTLs.

**Limit.** A proxy at the peer URL that exits during the drain shows the same packets as SIGKILL.

**Tests.** `TestResetDuringAGracefulStopIsNoProofOfTheStop`, `TestPartitionDuringAGracefulStopIsNoProofOfTheStop`, `TestTargetServesOnlyAfterEtcdHasDrainedItsOtherListener`, and the fault `reset` of `TestMigrationSurvivesAFaultAtEachStep`, in `test/migration`.
