# Watch fan-out

## The problem

One member serves 1,600 watchers at 15,000 writes/s. After a storm, 60 controllers each start a whole-prefix watch up to 1.5
million revisions in the past. Hundreds of clients may stall, and one revision may change a million keys. All of it must fit in
6% of the budget for caches (122 MiB of 2 GiB) and 2% for unsent responses. etcd keeps a queue per stream with no byte limit, reads
`prev_kv` once per event per watcher, and scans a lagging watcher's backlog under the lock that writes need.

## Decisions

These were settled by reasoning and by the transport experiments (commit 984d3ef). The rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who feeds the watchers | A dispatcher that tails the store | A call from apply: it puts matching and encoding on the write path, and catch-up, snapshots and large revisions would each need a second path |
| What a watcher holds | A cursor `[next, last]`, from its first to its last undelivered match | A queue: 900,000 events per stalled watcher per minute. A single revision: a one-key watcher would scan all of a million-key deletion twice |
| Cache layout | Metadata in blocks, and values apart, identified by the sequence of their Put | Encoded events in the ring: 71% of the values in the steady load are needed by nobody, and an event's previous value could not reuse an earlier event's bytes |
| Sending | Copy from a circular buffer into a reserved buffer | Shared slices: 0.61 to 0.67 against 0.79 CPU s/GB in the experiments, but a stalled stream would retain cache memory that nothing accounts for, and every value would become garbage |
| Value lookup | A direct-mapped table with no deletion | A map: its size is not bounded by the values' bytes when they are small. A collision costs one more read |
| Send memory | A stream may queue 1/512 of the pool's *free* bytes | A fixed 128 KiB: 328 stalled streams would take the whole pool. With the threshold, a worst-case calculation leaves over 10% free with 1,500 (500 in a budget of 512 MiB) |
| Large values | Written in pieces like a large revision | Whole events: 41 stalled streams of 1 MB values would take the whole pool |
| Eviction within a message | Finish the revision if the client reads again, then return the status | Truncation hides the status behind `unexpected EOF`. Padding would deliver a part of a revision as a valid message |
| Revision reported for an idle watch | The current one | Its last event: that may be compacted, and it would be the lowest on the stream |
| Progress request while behind | Answer after catching up | Dropping it, as etcd does: under constant writes a stream is rarely exactly current |

## Steady load

@STEADY@

## Catch-up of whole prefixes

Same machine and command, with `--controllers 60 --slow-controller-fraction 1 --slow-controller-rate 1.5MB --arrival-spread 3s`,
which makes each list take 51 s, so each watch starts about 770,000 revisions back. One run: the last watch was current 6.8 s
after the last list, with the 8 cores saturated by server and clients together. About 9 GB were sent at about 1 GB/s. Write p99
was at most 55 ms in any 5 s, and the member peaked at 57% of its budget.

The sharing was worse than planned. The index was scanned 14 times instead of once (60 without sharing), and about 1.1 million
values were read for about 2.5 million catch-up events. The loader serves the lowest revision first, which merges scans only while it is the
bottleneck, and it was not: it reads 4 million events per CPU second. In the profile, index and value reads were 0.75 of the 7.2
busy cores, so perfect sharing would gain at most 10%. Holding back the watchers that are ahead would have that gain, but leaves cores idle
whenever a new watcher arrives, and lets slow clients throttle healthy ones. It was not built. These reads came from the page
cache; with a cold log the balance may differ.

## Catch-up of many narrow watchers

`go test -run '^$' -bench Narrow -benchtime 1x ./internal/watch`: single-key watchers at random revisions in the older half of a
million. A block that has been scanned 16 times is sorted by key, so a watcher then costs two binary searches per 4,096 events.

@NARROW@

The first version collapsed at 10,000 streams. The likely cause, which was not isolated from the second one: waking them took longer
than loading the whole cache, so the loader served other requests and evicted blocks before they were read. Each attempt also reserved and released send memory,
five operations on one mutex, although it found no event. The loader now waits for the streams that it woke, and a watcher
finds its next event before it reserves. After that, the profile had 30 of 65 s in the block lookup's mutex.

The deletion of a million keys with previous values of 100 bytes reaches a client in 1.9 s as one message and 1.7 s as fragments
(`-bench Million`, including the client's decoding, on a busy machine).

## Bugs that the tests found

- Reclamation waited for watchers at or above the revision published 5 s earlier. Without further writes, a stalled watcher
  at exactly that revision stayed "recent" forever, and `Compact(physical)` hung. The bound is now exclusive.
- The lag policy compared the oldest cursor only with the start of its 60 s period, so a client that kept creating watches in the past looked
  like one that never gained. Any decrease now restarts the period.
- A stream that was evicted while its fragmented revision was compacted got the status directly after an unfinished fragment.
- The first send limits let a stream hold its share plus a batch, twice what was intended.
- The reservation of 336 bytes per watcher was a guess, and a test measured 352. It is now 400.

Six planted defects each fail the package's tests: a split revision, early progress, no reclamation pin, a stale cache entry,
a skipped snapshot gap, and an eviction within a message.

## Known limits

- Watches of one stream share a sender. A watcher that waits for metadata does not delay the others, but its value reads, one
  batch at a time, and its large revisions do.
- A stream that stalls within a message for over 30 s loses its pin. If that revision is then reclaimed, the message is
  truncated and the client learns no revision; it resumes and gets the compacted error.
- The caches have a fixed size, and do not yield memory to connections.
