# After a pause of the member, connections stayed blocked, and their watchers were evicted

**Found by** the tester of the core.

**How it showed.** A follower was paused for 60 s while 40 clients sent it small Puts. Afterwards one or two connections delivered nothing for another minute. Their watches ended as too slow, which clientv3 does not retry.

**Cause.** Small segments exhaust the memory of a receive buffer inside the granted window, and Linux drops them. It also rounds the remaining window up to its scale, 1 KiB here, with each acknowledgement.
The client's retransmission timeout doubles during the pause, and no window update ends it. The stall rule took the missing `WINDOW_UPDATE` frames for the client's fault.

**Failed attempts.** I first tried to prevent the drops. Each variant had 27 unread loopback connections, with segments of 9 to 20,000 bytes, in one run on Linux 7.3:

| Buffer of 16 KiB | Connections that lost data |
|---|---|
| Unchanged | 13 |
| `TCP_WINDOW_CLAMP` at half of it. The kernel overwrites that when segment sizes change | 13 |
| A window scale of 16 bytes | 6 |
| Both | 5 |
| No window scale, which limits a connection to 64 KiB a round trip | 2 |
| A buffer that the kernel may grow. It took up to 79 KiB | 5 |

**Fix.** After the reader has taken 2 KiB in one sweep interval, the sweeper asks the kernel for the socket's drops and the age of its newest data. Input counts as lost if that data was unread for 1 s, and no data has followed a drop.
A missing window then counts as no stall. After 3 s the member closes the connection, and the client reconnects and resumes its watches.
With 84 clients that sent values of 1 to 300 bytes, 18 connections were blocked for over 15 s before the fix, and none with it (one run each).

**Cost.** Calls in progress on such a connection fail with `Unavailable`. The kernel also counts duplicates and probes as drops, so a client that sent 2 KiB during a pause, and nothing for 3 s after it, may have to reconnect needlessly.
A connection with that much input takes two more system calls in a sweep. The rule had [two mistakes](input-loss-misjudged.md).

**Tests.** `TestSilenceAfterABacklogIsAStallOnlyWithoutDroppedInput` and `TestOnlyADropAfterAnOldBacklogIsALoss` in `server/rpc`.
