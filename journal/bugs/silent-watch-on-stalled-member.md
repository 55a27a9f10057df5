# A watch was silent on a member that had a leader but made no progress

- **Found by** the clients tester (a full disk), the history tester (a one-way partition) and the core tester (a hung disk).
- **Symptom.** A watch, also with `hasleader`, got neither events nor an error while the other members kept committing.
- **Cause.** Heartbeats still arrived, and the only check was whether the member knew a leader.
- **Fix.** One rule covers every cause. Twice per election timeout, a member asks for a read index, and counts how long it waits until that is applied. At the
  request timeout it is stalled, and ends and refuses all watches with `Unavailable`. The count excludes time without a leader, pauses of the process, and time in
  which apply works. A counter of the steps of the store's writer tells a long command from a hung one.
- **Rejected.** Ending the streams with `no leader`: clientv3 takes that as final, so kube-apiserver would list everything again although four members are healthy.
  Only `Unavailable`: a `hasleader` client with one endpoint would retry silently. So a watch gets `no leader` after it has kept returning for 3 election
  timeouts. Comparing the applied index with the leader's: one large delete can take many seconds longer on one healthy member than on another.
- **Cost.** Two read index requests per member and election timeout. A stalled member, such as one that waits for a snapshot, no longer serves the history that it
  has to watches.
- **Test.** `TestMemberWithAHungDiskEndsItsWatchesUntilItHasCaughtUp`, `TestStallDetectorSeparatesWaitingFromWorking` and `TestWriterStepCountRisesWithinOneWrite`.
- **Follow-up.** [Clients with healthy endpoints got `no leader`](no-leader-despite-healthy-endpoints.md).
