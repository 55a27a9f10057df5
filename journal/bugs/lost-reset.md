# A call waited indefinitely after its network lost a reset

**Found by** a fleet storm on a lossy link: learners reset 115 connections at their limit of socket memory, and 27 controllers never listed.

**Cause.** One retransmission timeout looked like a client that does not read. A reset is sent once, and a client that only waits for a response sends nothing that would cause another.
A client that really does not read has no such problem, because its next read sends a window update.

**Fix.** A socket with unacknowledged segments inside its client's window stays open while `write_buffers` covers the sockets' excess. Clients that do not read are closed first.

**Cost.** During packet loss, such sockets displace caches and calls, up to the limit of that pool.

**Tests.** `TestResponseSurvivesPacketLossAtTheSocketLimit` and `TestPacketLossKeepsNoConnectionAboveTheBudget`. The client's socket drops its input with a filter.

**Open.** If that pool is full too, the member still resets the connection: `TestClientLearnsOfACloseAboveTheBudgetAfterAnOutage`. Otherwise a call whose memory others need [ends alone](stalled-list-closes-connection.md), which TCP retransmits.
TCP retransmits a FIN only after all earlier data, so a reliable close would keep the memory that it has to free. The client's keepalive ends the wait.

**Rejected attempt.** After the reset, a new socket sent SYNs from the listener's port to the client's. The kernel retransmits those, and the client's answer causes another reset.
On loopback, outside Levee, that ended the wait. But the bind fails unless the listener has `SO_REUSEPORT`, with which a second member could share its port unnoticed. A member would also dial its clients.
