# A stalled list ends the other calls of its connection

- **Found by** the review of [loosened checks](loosened-checks.md): its test had been deleted.
- **Symptom.** When others need the memory of a stalled list, the member closes that list's connection. Every call on it gets `Unavailable`.
- **Cause.** The list's unsent bytes are in grpc-go's transport and in the socket, and a status would queue behind them.
- **Fix.** The [own HTTP/2 server](../http2-server.md#stalled-streams) resets only that stream, if the client still reads its socket: `TestStalledListEndsAloneWhenOthersNeedItsMemory`.
- **A socket that is not read.** Its blocked write held the stream's buffers and a part of a frame, which HTTP/2 cannot abandon, so the connection was still closed.
  That write now continues from a copy of its remainder, which is charged to `write_buffers`. With TLS, its encrypted records are that copy. The stream's reset follows it.
- **Several lists.** The watch tester still saw closes. A later list held memory and had not stalled for the timeout yet, so the sweep selected the connection without a stream, and closed it.
  A blocked write without such a stream now causes a close only for `write_buffers` or at its timeout.
- **Cost.** An uncontended mutex around each plaintext write. Such a connection keeps up to one batch, until others need that pool or the sockets' memory, or for 10 minutes. Without memory for the copy, it is closed as before.
- **Tests.** `TestStalledResponseInABlockedSocketLeavesItsConnectionOpen`, and the others in `detached_write_test.go`.
