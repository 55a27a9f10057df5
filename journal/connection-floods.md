# Floods from more connections than calls that fit

**Problem.** Rounds of the [`random` overload case](random-overload.md) failed in four ways. Figures are single runs on two 8-core VMs that also ran the clients.
A round varies much between runs: unchanged code gave gaps of 21 and 24 s, and 73 to 127 MiB unaccounted.

## Socket memory

Seed 30 in 128 MiB had reached 97% in round 18, with 23 MiB in sockets, and 88% in round 19. **I could not reproduce that:** 64% alone, 81% after rounds 14 to 17, and 83.7% in round 19 on two cores.
So the two faults below are real, but not proven to be its cause.

- I expected connections that never read. But `ss` showed about 80 more sockets than connections, and the fullest had receive buffers of 128 KiB: the listener's backlog.
  Go listens with Multipath TCP by default, where the listener's 16 KiB were never set, and the error was ignored. With `multipathtcp=0`, a connection in the backlog holds at most 16 KiB instead of 127,973 bytes.
  `get`, `put` and `put-large` ran at 1.00, 0.98 and 1.09 of their earlier rates (medians of three). A shorter backlog was not tried: it would drop the SYNs of probes.
- In seed 31, round 5, no sweep completed for 8 s, while sockets grew to 78 MiB of 512. Goroutine profiles showed the sweeper waiting for a connection's mutex, and up to 1,131 holders of such mutexes waiting for the ledger.
  It now skips a locked connection. Sweeps in that round still take up to 4 s.

## Unaccounted TLS buffers

In seed 18262243651182422655, round 20, `crypto/tls` held 110 MB for 2,900 connections. When a record does not fit in the reader's 4 KiB, it doubles its buffer up to 40 KiB. The reader now supplies a pooled one of 18 KiB.
The first version crashed on a partial record left by the handshake.

| Version | Unaccounted, MiB (limit 67) | Sockets, MiB | Service gap, s (limit 10) |
|---|---|---|---|
| Before | 127 | 23 | 24 |
| Pooled record buffer, with Multipath TCP | 0 | 15 | 2.3 |
| The same without | 50 and 62 | 50 | 45 and 38 |
| **And a reader yields after 16 KiB of discarded frames** | 0 | 47 | 7.0 |

So the listener's fix made this round worse. My unverified explanation: shrinking an accepted socket used to drop packets, which throttled the flood. The fix stays, because 4,096 sockets of 128 KiB in a backlog can kill a member.
A refused reader yielded only if its socket had more input, and one large frame empties a buffer of 16 KiB.

## Health checks

In seed 53, round 0, about 20,000 `Alarm` calls a second kept `control_streams` full, and 24 of 174 health checks were refused.

| Option | Verdict |
|---|---|
| Preempt an `Alarm` call | Not tried: they end sooner than a ranking is renewed, and a flood of `Compact` could not be preempted |
| Let control calls wait in their socket | Not tried: `paused_input` has no memory then |
| Share the pool of renewals | Not tried: a flood of either would exclude the other |
| **A class of their own** | Chosen, for 128 KiB and 0.02% of the budget. None of 168 and of 171 failed |

Renewals already had their own floor.

## The established client

In 128 MiB, 350 connections compete for about 40 calls. None is above its share of bytes, so nothing was preempted, and a client that backs off lost every free slot to those that retry at once.
What distinguishes it is the duration of its calls. A connection without a call may now preempt a much longer call that has had no effect, which now includes a read-only `Txn`.
The older half is exempt, so long calls complete too.

| Service gap in 128 MiB, s | Seed 30: round 1 | 5 | 21 | 22 | Seed 5674745873452192445: round 30 |
|---|---|---|---|---|---|
| Before | 12.3 | 5.2 | 9.0 | 2.3 | 6.2 |
| One duration for each connection, initially 0 | 3.8 | 2.4 | 8.1 | 4.7 | 0.2 |
| **One for each pool, initially 0.5 s** | 3.0 | 1.5 | 1.4 | 4.5 | 0.4 |

In the first version, connections that had never been admitted, or had also called `Status`, counted as having short calls.
With all changes, rounds 0 to 22 of seed 30 passed in one run: at most 84% of the budget, and a gap of 5.6 s.

## Still open

[A later diagnosis](bugs/small-client-starved.md) found another cause of these gaps, and fixed it.

Seed 31, round 5, in 512 MiB has gaps of 9.4 to 12.5 s, and had 8.7 s on the same VM before. Its reads time out while hundreds of refused readers wait for the ledger's mutex,
which a refusal takes at least four times. And the minimum receive buffers are not on the ledger: 3,000 full ones take 9% of 512 MiB, where sockets should take 5%.

Goroutines that wait for a mutex leave threads idle, so I made each yielding reader also lock the ledger while it held its slot. That gave gaps of 12.8, 12.8 and 7.3 s, and was dropped.
One of those runs reached 87% of the budget. The other runs of that round stayed at or below 82%.

I also let `write_buffers` pay for the unread input above 5%. It changed nothing in that round, in which the accounted memory peaks at about 260 MiB either way: 73.5 and 76.8% of the budget, against 73.2 and 76.1%. So it was dropped, until
[a later fix](bugs/uncounted-sockets.md). Charging the minimum buffer to every connection would lower the number of clients by over a quarter.
Ten runs of that round on 8 shared cores, with and without such changes, had 25 to 49 MiB in sockets, and at most 77% of the budget. Three had a gap of 10 s, and two had 71 and 86 MiB unaccounted.
