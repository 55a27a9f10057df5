# The stacks of ending streams are not on the ledger (open)

**Found by** replays of the random overload benchmark in 2 GiB: `--seed 4101 --first-round 4 --members 1`. The original round had 103 MiB of live memory above the ledger, and three replays had 176, 0 and 55. The limit is 220.

**Symptom.** When 146 connections with tens of thousands of idle watch streams close at once, the member has up to 76,000 goroutines for about a second.
One sample had 239 MiB of stacks. In the replay with 176 MiB, live memory rose from 886 to 1,222 MiB while the live heap fell. The process took at most 75% of its budget, and 81% in the original round. No member was killed by this alone, but [one was together with another bug](goroutines-of-waiting-watch-streams.md).

**Cause.** An idle stream has no goroutine, and is not charged for one. When it ends, `context.AfterFunc` starts one, and `resumeIfWakingLocked` another, which skips the charge so that a stream can always end.
In one profile, 63,863 of those waited in `watch.Stream.Finish` for the few workers that run the senders. Each has a stack of 8 KiB, which is more than the charge of its idle stream.

**Not fixed.** No fix was built. Charging the stack in advance would more than double the cost of an idle stream, and so lower the number of clients.
A limit on the streams that end at once is the likely fix. But ending a stream can block, and the ledger's preemption depends on the memory that it releases, so such a limit needs a proof that it cannot deadlock.

**Test.** `TestStacksOfEndingStreamsAreCharged` is expected to fail. A fix that limits the concurrent ends must also change its wait for all of them.
