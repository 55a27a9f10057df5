# A busy stream got another stream of its paused client evicted

- **Symptom.** A paused clientv3 client had a busy watch, and a resolver on another stream, as `WithRequireLeader` on only one of them causes. One update during the pause ended the resolver's watch.
  In a run with 30 such clients, 29 of those streams were evicted.
- **Cause.** The [eviction rule](../watch-eviction.md) took the unread bytes before a stream with one watch for its own. The window and the socket of a connection are shared too.
- **Fix.** A stream that has window left is not evicted while another stream of its connection has unsent bytes. None of 60 was evicted then, with pauses of up to 40 s.
- **Cost.** Two busy streams of one paused client may both keep their cursors, until a compaction or the drain timeout. The check runs once for each stall.
- **Test.** `TestEndpointWatchContinuesAfterAnotherStreamStallsItsConnection`.
