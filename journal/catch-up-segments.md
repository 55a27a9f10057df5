# Catch-up by key range, and where previous values come from

## The problems

| Symptom in 0.5.0 | Cause |
|---|---|
| 300 controllers that start over 20 s, each with 0.1% of the events: two thirds are not current after 30 s | Events have only revision order, so each generation decodes all of them, and reads each matching value from the log |
| A `prev_kv` catch-up of the heartbeats reaches 6,000 to 14,000 events/s on a disk of 3,000 operations/s. `fleet` writes 45,000 | Each previous value is a random read. The cache of those values had 64 MiB, and served only current watchers |
| One catch-up uses one core | One goroutine read metadata and values in turn, and held the loader's mutex while it waited for the scheduler |
| 20,000 `NOPUT` watchers lower the rate of Puts to 26% | The dispatcher ignored filters |

## Each change by itself

`levee-bench watch-catch-up` with its defaults and `--row-timeout 30s`, at commit 3f45b213. The four variants ran side by side on a 32-core EPYC VM, three times, with seeds 71 to 73 and rotating cores.
Each member had 3 cores and its client 5, and all shared one disk. The host was contended during the first run, which is the first figure. A limit of 255 s on each run ended the last rows of the slower variants: those figures are missing, and not chosen.

Each column adds one change. "Table" also has the other changes of the release up to that commit, and reads one block ahead instead of four.

| | 0.5.0 | Table of previous values | Parallel read-ahead | Segments | Target |
|---|---|---|---|---|---|
| `sparse-spread`: current after 30 s, of 300 | 105, 88, 78 | 113, 82, 242 | 300, 134, 131 | 300, 300, 300 | |
| Median, s (cut at 30 s) | 17.4, 18.9, 16.1 | 16.0, 15.9, 14.2 | 14.0, 16.2, 14.6 | **0.17, 0.19, 0.14** | 1 |
| `sparse-together`: last, s | Over 30, 19.8, 13.0 | Over 30, 22.5, 13.8 | 20.9, 14.9, 10.1 | **7.0, 7.5, 5.9** | 7 |
| Its CPU, µs an event | 48, 36, 27 | 49, 40, 28 | 35, 30, 22 | 14, 15, 12 | |
| Its disk reads, GB | 1.8 | 1.8 | 1.8 | 0.41 | |
| `sparse-together-slow-disk`: last, s | Missing | 19.5 (one run) | 18.1 (one run) | 9.2, 9.1 | No slower |
| `heartbeats-slow-disk`, thousand events/s | 6, 11, 14 | 103, 162, 185 | 144, 185, 190 | **150, 186, 219** | 250 |
| `heartbeats-lists`, thousand events/s | 58, 72 | 100, 110 | 131, 133 | 93 (first run), **120, 136** | 250 |
| Writing the history: CPU, µs an event | 40.3, 37.1, 33.6 | 36.8, 33.9, 30.8 | 35.9, 33.4, 30.3 | 39.4, 36.9, 32.7 | |
| Its disk writes, GB | 13, 12, 11 | 9.2, 8.1, 7.2 | 8.2, 7.6, 6.9 | 8.8, 8.1, 7.5 | |

**The cost of sealing is 2.4 to 3.5 µs for each write, and half the log's bytes,** on every member that has a watcher. The size is from a run at scale 0.4: 0.41 GB of segments, for a log of which a pass reads 0.8 GB.
At that scale, on four shared cores, `sparse-together-slow-disk` took 16.2 s with 0.5.0 and 5.1 s with segments (one run each).

These are single runs on two cores of a busy machine, unless stated:

| | 0.5.0 | Now |
|---|---|---|
| Puts/s beside 20,000 `NOPUT` watchers, and without watchers | 2,270; 8,680 | 8,480; 7,070 |
| Watches/s of one key from before 2 million other events, and before 200,000 | 2.2; 2,900 (an earlier measurement) | 2,430 and 2,540; 2,870 (two runs) |

With 128 MiB, `--scale 0.15` and `--restart`, on an overloaded machine, one run each showed no gain: `sparse-spread` had a median of 9.7 s against 11.3 s, `sparse-together` took 10.5 s against 9.0 s,
and `heartbeats` did 68,000 events/s against 94,000. The table is too small there, so a dense `prev_kv` range now returns to the pass once the table has overflowed. That rule came after all other figures of this entry. With it, and without `--restart`, one more run did 74,000 events/s, so **128 MiB may be slower than in 0.5.0, and needs alternating runs on a quiet machine.**

**What limits `heartbeats`.** In a profile at scale 0.4, building range blocks took 67% of the member's CPU time, on one goroutine at a time. The table of previous values was 30 points of that, decoding 8 and sorting 6. Sending took 18%.

## The design

[docs/internals/watches.md](../docs/internals/watches.md#catch-up-segments) has the rules. The choices behind them:

**A segment's reader produces an ordinary block.** A *range block* has the events of one range and filter, and lives in the watch cache. The senders, fragments, large revisions, compression and shared batches
therefore did not change, and neither did the load's protocol. A load moves between the pass and the range workers as the segments cover its position or not, so a gap, a failed read and a revision that is too large are one case.

**A record has the event's addresses,** and optionally its values. What it lacks is read as the pass reads it. So a record is bounded, and storing a previous value is a policy, not a condition for a right answer.
The addresses are valid only in the process that wrote them, which is why a start deletes the segments.

**No merging, and no cache of compressed blocks.** An earlier prototype with direct reads lost to the pass with segments of 4 MiB: 35 s for 300 watchers together, with 7.4 GB read. The plan was to merge eight segments into one.
Instead the reads are buffered, and the queue serves the lowest revision first, so concurrent catch-ups find each segment in the page cache: 0.41 GB. Segments are also half as large, because they lack most previous values. Merging would write everything twice.

**A dense range decodes its segment several times,** in windows of revisions, and skips the other records by their headers. That bounds its memory by one block. Several dense readers share a pass instead.

**Sealing follows demand.** A member without watchers pays nothing. A sealer that cannot keep up skips its backlog, because reading a cold log for segments that compaction is about to delete would take the disk from the writes.

### When is a previous value captured?

| Option | Result |
|---|---|
| Always, from the store | Not built. One random read for each cold write on every member, and twice the bytes: an earlier prototype's segments were as large as the log |
| Always, from a table in memory | Not built. An eighth of the budget on every member, whether or not a client uses `prev_kv` |
| **Small values: never.** The catch-up keeps the values that it passes, until their key's next event | Chosen. It works on whichever member the watch lands, and with either loader. This is the gain of 13 to 17 times in `heartbeats-slow-disk` |
| **Values from 2 to 32 KiB: in the ranges that a `prev_kv` watch on this member follows, or followed in the last 10 minutes** | Chosen. While that watch runs, it has just read them. After its end, the member continues the same reads, so the disk gets no new load |

Two cases remain slow. The first event of each key in a catch-up has its previous value before the catch-up's start, so it costs a read. And a restarted kube-apiserver whose Pod watch lands on a member that never had that watch finds no previous values there.

### Should segments become the first level of the value store?

No. This was decided from the figures above, without a prototype of its own. It would save half the log's bytes on disk, for the retained history only. In return, sealing could no longer be skipped under load or without watchers,
a damaged segment would be corruption, and snapshots and recovery would gain a third kind of value file. A read by key would need an index of segments, since probing all of them took 446 reads for a page of 500 keys in the earlier prototype.

## What failed

| Guess | What happened |
|---|---|
| A table that fits its values is large enough | 15% of the previous values missed. The slabs had grown to the limit while two thirds full, and left the map no memory for further keys. The map now takes over a slab |
| Grow the table when eight sampled slabs are mostly live | Keys that are rewritten in turn leave a few slabs entirely dead, which samples miss: 1.6 times the live bytes, without a bound. The sum of live bytes decides now |
| Misses of that table cost the same with either loader | At 15% misses the pass did 169,000 events/s on the slow disk, and the segments 45,000. The pass has just brought the log into the page cache. So a dense range leaves the segments when the table overflows |
| The first previous value of each key is cheap | It took 12 s for 50,000 keys: 34,000 reads of the log, although the runs had them in 16 MB. `Store.ReadOldValues` prefers the runs, which raised the rate from 68,000 to 134,000 events/s |
| The dispatcher should keep values for every `prev_kv` watcher | For one that is far behind, that set is useless, and would displace the set that its catch-up needs. By calculation, `fleet` has memory for only one |
| A narrow watch only needs fast loads | It stayed at 0.41 to 0.47 of its rate with a tenth of the history, because it searched every cached block and took a step of the scheduler for others. A read now skips segments by their indexes: 0.85 to 0.89 |
| A range block needs only what its first reader needs | `levee-bench verify` found a watch that never advanced. A `prev_kv` watch at the compaction revision had built the block without that revision's previous value, and an older watch of the same range then missed in it after every load. The model test had not produced that pair. An assertion now requires every part |
| A scaled-down `kubernetes-cloud-disk` shows the gain for Pods | With a tenth of the data and 300 operations/s, the lists did not end in 90 s with any version: the reads before the writes and the live previous values exceed that disk |

## Next

1. **Build the blocks of a dense range in parallel.** Both `heartbeats` rows miss their target. Decoding a window and adding its values to the table can run for several windows at once; only taking the previous values must follow all earlier windows.
2. **Capture by a cluster-wide signal.** Members can exchange the ranges that they serve with `prev_kv`, and those that are being listed. Store previous values where the two overlap, on every member. That serves a Pod watch wherever it lands, and ends the capture in the steady state.
3. **Store small previous values too while their watcher is gone.** The sealer can take over the live table for that time. A catch-up would then need neither its own table nor the first read of each key. `fleet` has 500,000 such keys, whose values are in the log and not in runs, and the benchmark does not show that.
4. The restarted Pod watch on a slow disk has no measurement: only a test shows that segments supply its previous values. Run `levee-bench storm kubernetes-cloud-disk` at full scale.
5. Measure `production` and `fleet` with and without segments. `plain` has dense ranges, so it pays for sealing and gains little.
