# A leader's queue for a hung disk had no bound

- **Found by** the simulation of replaced processes, with seed 100328.
- **Symptom.** The queue exceeded its bound. Beside release 0.3.0, a leader of 0.4.0 with a frozen file system grew from 15 to 87 MB in a minute of 700 small Puts a second.
- **Cause.** A leader was exempt from the limit on unwritten bytes. Its answers to old requests waited in that queue, and its own limit counted only the payload of entries, which can be a small part of their memory.
- **Fix.** One limit holds for every role. Above it a leader proposes no requests, and takes only heartbeats, acknowledgements and messages of a later term.
- **Cost.** A leader that cannot leave stops writes sooner.
- **Tests.** `TestLeaderWithAHungDiskQueuesBoundedOutput` and `TestStalledDiskOfALeaderKeepsItsQueueBounded`.
