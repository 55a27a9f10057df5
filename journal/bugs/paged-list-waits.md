# A list with PageSize waited 40 s for a paused member

- **Found by** the clients tester.
- **Symptom.** 100 keys took 40 s with one follower paused, and 4 to 5 s without `PageSize`.
- **Cause.** Pages went to the members in turn, and only the keepalive and the connection timeout ended one. The counts of a resynchronization had the same gap.
- **Fix.** A unary call that takes about 2 s probes its member with a read, and moves if only another member answers. A member that has failed leaves the rotation.
  The timeout of the probe doubles with each move, because it can wait behind a large page.
- **Rejected.** Using the balancer of streamed lists: its probe is a `RangeStream`, which the servers that need `PageSize` lack.
- **Cost.** One goroutine for each page.
- **Test.** `TestPagedListLeavesAnUnresponsiveMemberForGood`.
