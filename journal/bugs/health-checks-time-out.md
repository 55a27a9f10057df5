# Health checks time out on a saturated machine

- **Found by** the overload case `all-loads`.
- **Symptom.** 5 of 526 checks timed out in one run with three members and 150,000 objects, at a load average of 174 on 32 cores. In two more runs, all 15 failures were `/livez` on a new connection.
- **Cause.** Lack of CPU. Reconnecting clients keep the listen queue at its limit of 4,096, and the kernel drops the probe's SYN.
- **First failed attempt.** The acceptors waited for the ledger's mutex behind the calls of the flood. I gave connections priority on that mutex, by queueing calls at a second one.
  The queue stayed full, and `/livez` failed 3 times, but 7 gRPC checks and the established client's keepalives now timed out. These were single runs on 20 shared cores, at load averages of 100 to 180.
- **Second failed attempt.** I let acceptors repeat a recent refusal without that mutex, while one of them retried. They then waited in `Close` for the readers
  of replaced connections, so I also let only one do that for silent clients. No acceptor waited for the ledger in any later sample, but the queue stayed full, and 1 and 2 checks timed out instead of 2.
  With 0.6 cores, three runs with and three without these changes had no timeout, and the queue was no shorter with them.
- **Third failed attempt.** At 0dabaaef, on two cores, 1 check of about 190 timed out in 3 of 5 runs. A member accepted 900 to 1,700 connections per second from a queue of about 3,500, so a probe waits for up to 4 s even if no SYN is dropped.
  The acceptors spent up to 80% of their time waiting for the reserve for probes. I moved that wait to 128 further goroutines. The rate and the queue stayed the same, and a check timed out in 1 of 4 runs.
  The kernel's queue has no priorities, and emptying it would leave the quota 50 µs for each connection and nothing for other work.
- **Open.** A probe on `--listen-metrics-urls` has its own listen queue. [Resets](flood-resets-new-probe.md) and [refusals](health-flood-refuses-checks.md) of checks were other bugs, which are fixed.
- **Test.** `TestHealthChecksAnswerUnderAllLoads`, which is expected to fail. Its 8,192 clients reconnect every 2 s to members with a CPU quota of 0.2 cores. One thread for each member did not show the bug.
