# Feeding learners through followers

The machines are those of the read replica runs in [separate-machines.md](separate-machines.md). One run each.

## The problem

A follower receives 8 MB/s at 15,000 writes/s. With 20 learners the leader sends 24 copies, 195 MB/s, and its VM's link gave about 410 MB/s.
I expected that to fit. It did not:

- The load, which is not rate limited, filled the link. The voters committed and the learners fell behind, past the log's cache.
- The leader then read ahead for many learners at once, and had 80 MB/s to spare for all of them. Its link stayed full for minutes. Its
  round trip to the voters was 30 to 44 ms instead of 3, so every write waited too.
- A learner that is behind serves no linearizable list. 108 lists timed out, and 42 were compacted.

## Options

| Option | Why, or why not |
|---|---|
| Give voters priority on the leader's link | It protects the writes, but the learners still cannot catch up |
| The leader tells a follower which entries to pass on | It keeps the library's flow control. But the leader still handles a message per learner and entry, and a learner behind the follower's cache returns to the leader, which is the case that failed. Not built |
| Followers pass on entries before they commit | It saves one fsync in a learner's reads, but needs a second message for the commit, and an argument about overwritten entries. Not built |
| **A learner fetches committed entries from a follower** | Chosen |

One fetch is outstanding, so there is no window to track: the batch grows with the round trip, up to the leader's own window. The fetch names the learner's commit
index, so the logs always match there. A committed entry is in the log of the leader of the follower's term, so the learner can step the answer as that
leader's append. The library on the leader goes on believing that it sends, and a rejection corrects it when the learner returns.

The leader chooses the follower, because only it sees that one is alive but behind. A follower that gets heartbeats and no appends does not know the commit index.
The learner's only decision is to give up after an election timeout. Up to two learners stay with the leader, so that replacing a member takes the shortest path.

## Result, with 20 learners

| | Leader feeds all | Through followers |
|---|---|---|
| Leader's peer traffic at 15,000 writes/s | 265 to 280 MB/s, still catching up | 32 MB/s; each follower 42 |
| Load of 2 million objects | 141 s | 76 s |
| List throughput, of 2.0 GB/s | 0.6 to 0.9 GB/s | 1.95 GB/s |
| Write p99 in 5 s windows of the storm's first 40 s | 117 to 238 ms | 34 to 66 ms |
| Storm | Stopped after 6 minutes, with 78 of 120 lists done | 124.5 s, valid |

In a further run a follower was killed 20 s into the storm, and the leader 30 s later, so that two followers fed ten learners each. List throughput stayed at 1.94 to
1.96 GB/s in every window, the longest write gap was 0.27 s, and all 31,489 read probes were linearizable. Write p99 was 150 ms.

The simulation runs nine scripted cases, and random fault schedules that begin with two relayed learners. 2,000 of those passed.

## What it costs

- A learner's read waits for one more hop, and for its own fsync after the commit. The median read probe before the storm was 13 ms on learners.
- A follower reads its disk for a learner that lags, in steps of one window, on the four read-ahead slots that a leader would use.
- Snapshots still come from the leader, two at a time. Adding 20 learners to a full cluster at once was not measured.
