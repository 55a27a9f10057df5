# A partitioned leader with a full disk raised NOSPACE

- **Found by** the tester of the core.
- **Symptom.** The leader's two links were cut 0.2 s apart while another program filled its disk. After both faults had ended, all Puts failed until `alarm disarm`. 4 of 4 runs.
- **Cause.** The followers counted as silent at different ticks. In between, the leader saw a majority that needed its own reserve, and proposed the alarm. Its successor committed that proposal.
- **Fix.** A quorum must confirm the leader after that verdict and before the proposal. Otherwise the leader refuses its clients' Puts as retryable.
- **Rejected.** Binding the proposal to its term: in a one-way partition the entry reaches a follower within that term. A linearizable read instead of the confirmation would wait for apply, which a full disk can stall.
- **Cost.** One heartbeat round before the alarm, and up to 110 a second while no majority has space. A voter that only the leader cannot reach still counts as silent.
- **Test.** `TestOnlyAConfirmedLeaderRaisesTheDiskAlarm`.
