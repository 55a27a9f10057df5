# Concurrent lists and Puts deadlocked the connection of an Erlang or Node.js client

- **Found by** the tester of clients. [The bound on grpc-go's queue](transport-queue.md) had caused it.
- **Symptom.** One client sent 10 lists of 2 MB and 6 MB of Puts at once over 200 Mbit/s. Nearly all calls timed out, with unread input and unsent output on both sockets.
- **Cause.** These clients do not read while their own write is blocked. The lists blocked the member's writer. After 1.5 MB of requests, the member's reader waited for that writer, although it had granted a window of 4 MiB.
- **Fix.** Before it waits, the reader borrows 42 KiB from `write_buffers`, which cover the queue items of a whole window and about 400 control frames.
  If it must wait nevertheless, because that pool is empty or refusals are unread, the connection is closed once it has had unread input and no output for 10 s.
- **Rejected.** Not counting DATA frames inside the window leaves the same deadlock for the client's window updates, and puts those items on no ledger.
- **Cost.** A burst whose refusals [fill such a client's socket](burst-loses-connection.md) ends with the loss of its connection. Earlier releases hung there.
- **Tests.** `TestWholeConnectionWindowIsReadBehindABlockedWriter` and `TestConnectionThatIsBlockedInBothDirectionsIsClosed`.
