# Unread streams stopped the other streams of their connection

**Found by** the HTTP/2 tester.

**Symptom.** A client opened 40 `RangeStream`s and read one after another. The first got neither data nor an error. A watch beside 300 unread watch streams stayed silent too.

**Cause.** The unread streams held the connection's share of the responses' pool. The stall rule ran only for a waiting client that held nothing.

**Fix.** If a stream that is not stalled has waited 1 s for a piece, each sweep resets a quarter of its connection's streams that have stalled in that pool for `--list-stall-timeout`. A connection that is stalled as a whole keeps its streams.

**Rejected.** Granting no piece to a stream without a window: the pieces that such streams already hold can fill the share.

**Cost.** The reset streams end with `Unavailable`, and a watch among them gets no `last_delivered_revision`. Watches [now avoid that](unread-watch-streams-are-reset.md).

**Tests.** `TestUnreadStreamsDoNotStarveTheirConnection`, `TestStalledStreamsStayWhileNoneIsStarved`.
