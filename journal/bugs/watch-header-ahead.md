# A watch response's header was ahead of its events

- **Found by** the clients tester.
- **Symptom.** Through etcd's grpc-proxy, a watch from an old revision received 86 of 200 events of 3 kB, with no fault and no error.
  npm `etcd3` lost up to 422 of 800 events when its member was killed during a burst.
- **Cause.** Every response with events had the member's current revision in its header, also if its batch ended earlier. Both clients take
  the header as the position of the watch. etcd has the same gap, but only above its batch of 1,000 revisions.
- **Fix.** The header has the revision through which the watch is complete: the round's if the batch reached the end of the cursor, and
  otherwise that of its last event.
- **Rejected.** A lower header on all fragments but the last. clientv3 joins fragments and keeps the first header, which would then be below
  the events, and a client that resumes after it would get them twice.
- **Cost.** None. A watch that catches up gets headers below that of its `created` response.
- **Test.** `TestEventHeaderCoversOnlyDeliveredEvents`. The checker of all tests in `internal/read/watch` now checks each header too.
