# A stalled list ends the other calls of its connection

- **Found by** the review of [loosened checks](loosened-checks.md): its test had been deleted.
- **Symptom.** When others need the memory of a stalled list, the member closes that list's connection. Every call on it gets `Unavailable`.
- **Cause.** The list's unsent bytes are in grpc-go's transport and in the socket, and a status would queue behind them.
- **Open.** No fix is built; see [the limits of watches and leases](../watch-and-lease-limits.md).
- **Test.** `TestStalledListEndsAloneWhenOthersNeedItsMemory` is expected to fail.
