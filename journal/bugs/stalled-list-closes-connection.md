# A stalled list ends the other calls of its connection

- **Found by** the review of [loosened checks](loosened-checks.md): its test had been deleted.
- **Symptom.** When others need the memory of a stalled list, the member closes that list's connection. Every call on it gets `Unavailable`.
- **Cause.** The list's unsent bytes are in grpc-go's transport and in the socket, and a status would queue behind them.
- **Fix.** The [own HTTP/2 server](../http2-server.md#stalled-streams) resets only that stream, if the client still reads its socket: `TestStalledListEndsAloneWhenOthersNeedItsMemory`.
- **Open.** Otherwise the blocked write holds the stream's buffers and a part of a frame, which HTTP/2 cannot abandon. No other call of that connection gets a response meanwhile.
  Keeping it open would need a charged copy of that write, when memory is short. That was not built.
- **Test.** `TestStalledResponseInABlockedSocketLeavesItsConnectionOpen` is expected to fail.
