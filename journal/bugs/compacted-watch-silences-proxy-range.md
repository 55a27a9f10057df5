# Behind grpc-proxy, a compacted watch silences the other watches of its range

- **Found by** the clients tester.
- **Symptom.** One client watched a busy key from a compacted revision. Another client's watch of that key then got no events and no error.
- **Cause.** The proxy keeps an ended watch until its client cancels it, and takes the cancellation's header revision of 0 as its position. It moves the watches of a range to one that is further behind, so they join the ended one.
  etcd sends the same header. With a client that sends no cancel request, as npm `etcd3`, the other watch got 1 of 5 events from both Levee and etcd.
- **Failed attempt.** A header revision above all real ones. The other watch then got 5 of 5 events. But the proxy moved the cancelled watch to the running one, and its next event ended the `etcd3` process with an uncaught exception.
  Any lower revision, once the running watch has reached it, gives the original bug.
- **Rejected.** Delaying the cancellation by 100 ms, as etcd does. That makes the silence rarer on a busy key only because the other watches then join in time to be cancelled as compacted, falsely.
- **Rejected.** The high header only while the stream has no other watch of the range. By the proxy's source, nothing then joins or moves the ended watch. But the proxy forwards that header, and a client that
  resumes after the highest header that it has seen would silently miss every later event. The header is the only field of the response that the proxy's merging reads.
- **Rejected.** Cancelling at once, and withholding the other watch's events until the proxy has dropped the ended one. The member cannot see that moment, and a watch that the proxy adds meanwhile
  joins the ended one without a request. That replaces a false error by silence.
- **Open.** Only the proxy can fix it. In its `coalesce`, of any two started watches of a range, the one that is not behind moves to the other at its next response. So every header either moves the running
  watch to the ended one, or gives later events to a client whose watch has ended. clientv3 inside the proxy stops reading a watch at any response that the proxy's client would take for an error.
  `TestCompactedWatchDoesNotSilenceItsRangeBehindAProxy` shows it.
- **Later.** A delayed cancellation removed Levee's part. [watch-eviction.md](../watch-eviction.md) has the counts.
  On a busy key, the other watches now end as compacted, as with etcd: `TestCompactedWatchEndsNoOtherWatchOfItsRangeBehindAProxy` is expected to fail. An earlier cancellation brings the silence back.
