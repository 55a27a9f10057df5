# A burst of Puts from npm `etcd3` lost its connection

- **Found by** the clients tester.
- **Symptom.** Three bursts of 20,000 Puts of 3 kB went to a member of 128 MiB. 39,000 to 51,000 calls ended with `Connection dropped`, so their outcome was unknown.
- **Cause.** Node.js does not read while its own write is blocked. A socket takes only 8 KiB of unsent output, and the reader waits after four unwritten refusals, because grpc-go keeps 5 KiB for each.
  The member [closes such a connection](blocked-reader-deadlock.md) after 10 s.
- **Fix.** An encoded refusal has only about 30 bytes. If the reader waits with unwritten refusals, and the socket has taken nothing for 0.5 s, the member raises the socket's limit by up to 4 MiB.
  In the same runs every call then succeeded or got `too many requests`, on loopback and over 200 Mbit/s.
- **Failed attempt.** The first version raised the limit at once, until the socket was empty. By reading, a list on a slow link would then have kept 4 MiB ahead of its connection's renewals. The limit now returns when the client reads.
- **Rejected.** A limit of concurrent streams: the responses of the admitted calls alone can fill the socket, and then the next refusals block. A buffer in the process: a blocked TLS write cannot be interrupted, so it needs a second writer below TLS.
- **Cost.** Clients that do not read can hold a further quarter of the sockets' memory. A burst stalls for about 1 s. One whose refusals exceed the extension, or that gets none within 10 s, still loses its connection:
  no fixed budget holds unlimited answers for a client that takes none.

## On the own HTTP/2 server

**Symptom.** `TestClientThatReadsAfterItsBurstGetsEachRefusal` lost its connection after 11 s in 1 of 36 runs, with 12 test processes on two cores.

**First diagnosis, a real limit but not the cause.** The control queue held encoded refusals, and reserved six times its content. The reader never repeated a denied reservation,
and its wait counted toward the frame timeout even while the client was reading. Since ccf67ee:

- Unsent refusals are ranges of stream identifiers, grouped by their response, and the text of an admission error is constant. A range ends only at a call with another outcome, so a burst of any length takes a few hundred bytes.
- The reader repeats its reservation every 250 ms, and its timeout runs only while the socket is stalled. The queue grows by an eighth.
- A ping's acknowledgement can overtake refusals, which RFC 9113 permits.
- npm `etcd3` sent 20,000 Puts of 3 kB at once to a member of 128 MiB: 858 succeeded and were stored, and the other 19,142 got `too many requests`.

**The cause.** The test still failed in 2 of 192 runs, and in 1 of 446. `ss -tmi` during a stall, on Linux 7.3, showed that TCP itself was stuck:

| Socket | State |
|---|---|
| Member | Its reader waited with an empty receive queue, so its window was open. It was retransmitting one segment of 32 KiB |
| Client | Its full receive buffer had dropped that segment. It had 32 kB to send, and was probing a window that it believed to be zero |

The likely mechanism: after the drop, the client retracts its window, and the member's acknowledgements fall back to an earlier sequence number. TCP takes no window update from a segment
that is older than the last update, so if that one said zero, the client stays blocked until it reads. No call of the member can change that.
It closes such a connection after 10 s if a frame is incomplete, and otherwise by keepalive.

- **Failed attempt.** Other sizes of the client's receive buffer. It dropped a segment in 147 of 150 bursts with the test's 32 KiB, in 80 of 136 if that was set before connecting, and in 102 of 143 with the default.
- **Second failed attempt.** Smaller segments, which a member could request with `TCP_MAXSEG`. With a loopback MTU of 1,500, the client still dropped one segment per burst, and 400 bursts had 5,630 zero windows instead of 38.
  No burst stalled with either MTU, at 0dabaaef on two busy cores.
- **Compared with etcd.** Eight clients repeated a burst of 6,000 calls of an unknown method, with the test's buffers, for 150 s on two busy cores. 5 of 1,926 bursts stalled at a member of 128 MiB, and 0 of 1,908 at etcd.
  The stall needs a zero window of the server. etcd's receive buffers are unlimited, and presumably never fill. A member's are within its budget, so it cannot exclude that window.
- **Without Levee.** A TCP server of ten lines, which never stops reading and answers each byte from another goroutine, got the same bursts. With a receive buffer of 16 KiB, 2 of 396 stalled.
  With the kernel's own tuning, 0 of 2,770 did. On the same machine a member stalled in 5 of 578, and etcd in 0 of 138. So the stall needs neither HTTP/2 nor a pause, only a receive buffer that the burst fills.
  That does not prove that every such server stalls: with `tcp_rmem` at 16 KiB, etcd stalled in 0 of 480.
- **Decision.** The bug is open, and `TestTCPClientThatReadsAfterItsBurstGetsEachRefusal` is expected to fail now and then. The original test uses a Unix socket, which drops nothing, and also requires that the member's writer is blocked. The tests that block the writer first, and then send their burst, stay on TCP:
  there the drop precedes the burst, whose first acknowledgement resets the last update.
- **Further tests.** `TestUnreadBurstOfEqualRefusalsNeedsNoMemory` and `TestPausedReaderResumesWhenMemoryIsReleased`.
