# Watch fan-out

[watch-scale.md](watch-scale.md) records the later changes to the batches, the coalescing, the senders and catch-up.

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
| Cache layout | Metadata in blocks, and values apart, identified by the sequence of their Put | Encoded events in the ring: about 70% of the values in the steady load are needed by nobody, and an event's previous value could not reuse an earlier event's bytes |
| Sending | Copy from a circular buffer into a reserved buffer | Shared slices: 0.61 to 0.67 against 0.79 CPU s/GB in the experiments, but a stalled stream would retain cache memory that nothing accounts for, and every value would become garbage |
| Value lookup | A direct-mapped table with no deletion | A map: its size is not bounded by the values' bytes when they are small. A collision costs one more read |
| Send memory | A stream may queue 1/512 of the pool's *free* bytes | A fixed 128 KiB: 328 stalled streams would take the whole pool. With the threshold, a worst-case calculation leaves over 10% free with 1,500 (500 in a budget of 512 MiB) |
| Large values | Written in pieces like a large revision | Whole events: 41 stalled streams of 1 MB values would take the whole pool |
| Eviction within a message | Finish the revision if the client reads again, then return the status | Truncation hides the status behind `unexpected EOF`. Padding would deliver a part of a revision as a valid message |
| Revision reported for an idle watch | The current one | Its last event: that may be compacted, and it would be the lowest on the stream |
| Progress request while behind | Answer after catching up | Dropping it, as etcd does: under constant writes a stream is rarely exactly current |

## Steady load

One member's share, on an 8-core VM that also runs the clients:
`levee-bench storm --members 1 --objects 100000 --watchers 1600 --prefix-watchers 2 --controllers 1 --seed 1`. It delivers 26,000 events
(81 MB) per second to 160 streams, from 4,300 encoded values. The cost is the time of the senders, the dispatcher and gRPC's
writers in an 8 s profile, minus the writers' time in a run with one watcher. It omits the scheduler and the garbage collector. Three alternating runs:

| Version | Responses/s | Server cores | Watchers' client cores | Lag p50, ms | Lag p99, ms |
|---|---|---|---|---|---|
| No coalescing | 24,700 | 0.75, 0.90, 0.72 | 1.1 to 1.2 | 2.8 to 3.7 | 14 to 19 |
| Dispatch every 4 ms | 23,100 | 0.69, 0.77, 0.55 | 0.9 to 1.1 | 5.0 to 6.6 | 14 to 24 |
| and the dispatcher encodes the matched values | 23,000 | 0.58, 0.72, 0.47 | 1.0 | 5.5 to 6.7 | 17 to 21 |
| and 125 microseconds per woken stream, 2 to 20 ms, instead of 4 ms (chosen) | 18,500 | 0.46, 0.45, 0.38 | 0.7 | 15 to 16 | 31 to 34 |

- Wrong guess: that a few milliseconds of coalescing would batch events. A response belongs to one watcher, and the average
  watcher gets 16 events per second, so responses still hold 1.1 to 1.4 events. What a longer interval saves is wakeups and system
  calls, per *stream*. The last row trades 10 ms of lag for that, on both sides of the connection. Below 4,000 revisions/s there is no delay.
- Encoding on demand made the senders of a hot key, which wake together, wait for whichever had claimed the value. The
  dispatcher now reads a step's matched values in one call. It never reads previous values.
- The process's total CPU could not show any of this: it was 2.6 to 3.3 cores in every version, with or without watchers, probably because the
  write path batches more when it has less CPU. An earlier series was discarded, because another job had overloaded the machine.
- Not built: one transport write for all of a stream's responses in a round. The profile suggests 0.05 cores.

100,000 watchers on 10,000 streams, each with its own connection, at 20 writes/s and with a 24 GiB budget: a valid run. The eviction
monitor took 0.02 cores, and a connection with its stream 38 KB, of which 23 KB are the stacks of five goroutines.

## Catch-up of whole prefixes

Same machine and command, before the changes of the next section, with `--controllers 60 --slow-controller-fraction 1 --slow-controller-rate 1.5MB --arrival-spread 3s`,
which makes each list take 51 s, so each watch starts about 770,000 revisions back. One run: the last watch was current 6.8 s
after the last list, with the 8 cores saturated by server and clients together. About 8 GB were sent in 10 s. Write p99
was at most 55 ms in any 5 s, and the member peaked at 57% of its budget. A second run, after those changes, took 7.5 s.

The sharing was worse than planned. The index was scanned 14 times instead of once (60 without sharing), and about 1.1 million
values were read for about 2.7 million catch-up events. The loader serves the lowest revision first, which merges scans only while it is the
bottleneck, and it was not: it reads 4 million events per CPU second. In the profile, index and value reads were 0.75 of the 7.2
busy cores, so perfect sharing would gain at most 10%. Holding back the watchers that are ahead would have that gain, but leaves cores idle
whenever a new watcher arrives, and lets slow clients throttle healthy ones. It was not built. These reads came from the page
cache; with a cold log the balance may differ.

## Catch-up of many narrow watchers

`go test -run '^$' -bench Narrow -benchtime 1x ./internal/read/watch`: single-key watchers at random revisions in the older half of a
million. A block that has been scanned 16 times is sorted by key, so a watcher then costs two binary searches per 4,096 events.

| Streams x watchers | First version | Loader waits; search before reserving | Block lookup under a read lock |
|---|---|---|---|
| 1 x 1 | 0.35 s, 0.95 scans | 0.16 s, 0.95 | 0.13 s, 0.95 |
| 100 x 20 | 1.0 s, 1.8 | 0.38 s, 1.1 | 0.48 s, 1.0 |
| 2,000 x 1 | 2.3 s, 2.5 | 1.2 s, 1.0 | 1.1 s, 1.0 |
| 10,000 x 10 | unfinished after 2 minutes | 38 s, 1.0 | 10 s, 1.9 |

One run each, on 8 cores. The first column ran on an overloaded machine, so its times are not comparable; under a similar load,
the second version finished the last row in 34 s.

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
