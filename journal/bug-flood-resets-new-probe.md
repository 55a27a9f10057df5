# A connection flood reset probes that had not yet sent their request

- **Found by** [random overload](random-overload.md): seed 17623101175924431679 in 128 MiB, rounds 10 and 21.
- **Symptom.** `/livez` failed with `connection reset by peer` beside thousands of reconnecting clients. `all-loads` with a CPU quota had such a reset in 3 of 5 runs.
- **Cause.** From reading, there are three. The reserve for probes holds about 15 connections, and a new one replaced the oldest that waited for its client, as a probe does during its TLS handshake.
  If none waited, it replaced the oldest, even if that had not yet had any processor time. And a probe that had got regular memory was closed as unused after 2 s.
- **Fix.** A connection that does not begin like gRPC counts as a probe for 5 s, or until its second request. It is not idle, and is replaced only if the reserve holds nothing else.
  If it waits only for the member, the acceptor waits up to 0.5 s for it. Five later runs of `all-loads` had no reset.
- **Cost.** A flood of HTTP connections can delay the listen queue while `connections` is full.
- **Tests.** The first three in `server/rpc/probe_reserve_test.go`.

## Timeouts remain

`TestHealthChecksAnswerUnderAllLoads` is still expected to fail. Its 8,192 clients reconnect every 2 s to a member with 0.2 cores, so the listen queue of 4,096 stays full, and the kernel drops the probe's SYN.

[The suspect](bug-small-client-starved.md#a-second-attempt) was the ledger's mutex. I let acceptors repeat a recent refusal without it, while one of them retried. They then waited in `Close` for the readers
of replaced connections, so I also let only one do that for silent clients. No acceptor waited for the ledger in any later sample, but the queue stayed full, and 1 and 2 checks timed out instead of 2.
With 0.6 cores, three runs with and three without these changes had no timeout, and the queue was no shorter with them. So the cause is lack of CPU, and both were dropped.
A probe on `--listen-metrics-urls` has its own queue.
