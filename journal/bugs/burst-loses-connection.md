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

- **Symptom.** `TestClientThatReadsAfterItsBurstGetsEachRefusal` lost its connection in 1 of 36 runs, with 12 test processes on two cores.
- **Wrong guess.** A timeout that counts a slow client's time. The client was blocked: the member had stopped reading.
- **Cause.** The control queue held encoded refusals, and reserved six times its content whenever it was full. The sizes at which it doubled depended on how much the socket had taken.
  In 128 MiB, 6,000 refusals fitted only if the last doubling came early. A denied reservation was never repeated, and the reader's wait counted toward the frame timeout even while the client was reading.
- **Fix.** Unsent refusals are ranges of stream identifiers, grouped by their response, and the text of an admission error is constant. A range ends only at a call with another outcome,
  so a burst of any length is answered, also with no free memory. The reader repeats its reservation every 250 ms, and its timeout runs only while the socket is stalled. The queue grows by an eighth.
- **Cost.** A ping's acknowledgement can overtake refusals, which RFC 9113 permits.
- **Tests.** That one, `TestUnreadBurstOfEqualRefusalsNeedsNoMemory` and `TestPausedReaderResumesWhenMemoryIsReleased`.
