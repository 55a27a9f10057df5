# Large deletions become pending rows

**Problem.** Apply wrote a tombstone and an event for each deleted key, so 2 million keys [stopped all writes](bugs/large-deletion-delays-writes.md) for 3.6 to 8 s.
Merely counting them takes 0.3 µs each, or 0.6 s. No faster loop reaches 100 ms: apply must not visit the keys at all.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| Several revisions | Not atomic |
| Write the rows first, and commit afterwards | A row's key contains its revision, which is unknown while other writes continue |
| Permanent range tombstones | Every read, compaction, the quota and the exports need them forever |
| A pending record, and readers of events wait for its rows | A read-only store cannot write them, and every watch waits for seconds |
| **A pending record that stands for its rows** | Two filters and one generator inside the store. Afterwards the index has the same key rows and events as before |

Apply still deletes the first 512 KiB of keys itself. That decides whether the revision rises, leaves small deletions as they were, and makes the point
of deferral equal on all members. The state hash covers those keys and the record, so the pace of expansion is each member's own business.
Without a pending deletion, a lookup costs one more atomic load, and a batch one uncontended mutex.

## What was not obvious

- **Lease rows have no versions.** Expansion must not delete a row that a later Put has attached again. Checking only the key's latest version is wrong:
  after delete, Put with the lease, revoke, and Put without it, the pending revoke still needs the row. So any later version with that lease keeps it.
- **A lease ID can be granted again.** The first Put with it completes the pending revoke in apply. Skipping detachments instead raced with the Writer's unflushed batch.
- **Sub-revisions.** A write that follows in the same Txn needs the count, so apply counts in that case. Reserving an interval fails: 128 operations would leave 33 million keys each.
- **Disk credit** names the last index whose rows are all written, and the reserve shrinks only after expansion.
- **Read points inside one deletion** failed the model test. No client can name one, so the test now rounds them to the end of the deletion.
- **Mass expiry** stalled too, with 256 leases of 1,000 keys in one command. The leader now ends a command at 2,048 keys.

## Measurements

`BenchmarkScale` of `test/differential`: one member in 2 GiB and its client on 4 shared cores, one run each.

| | The call | Longest other Put | Longest gap in another key's events |
|---|--:|--:|--:|
| etcd, delete 500,000 | 1,835 ms | 1,832 ms | 1,832 ms |
| Delete 2 million | 1,365 ms | 35 ms | 1,585 ms |
| Revoke 2 million, with a filtered lookup for each key | 23 ms | 51 ms | 10,021 ms |
| Revoke 1 million, stepping to neighboring keys | 24 ms | 19 ms | 2,230 ms |
| Delete 500,000, and unrelated watchers skip the revision | 277 ms | 10 ms | 10 ms |

I had expected generated events to be fast enough for the dispatcher. They cost 0.8 to 2.2 µs each there, so it now skips a revision that is one pending deletion.

## Runs of deleted keys

The next DeleteRange, or a read of the first key, still walked all tombstones: 1.1 to 1.9 s for the read behind 2 million, also 10 s after a compaction.
Compacting the range in Pebble sooner cannot help before the compaction, and reclaiming the rows takes longer than a second.

The store now remembers up to 32 empty ranges, from large deletions and from walks. A check in each Put would tax ordinary writes, and would race with the walk that finds a range.
Instead, the user of a range first checks the events since its last use, and a background loop does so each second. A Put splits the range.
The ranges are not stored, so the first walk after a restart, or after ten minutes, examines the keys again.

## A gap in the tests

When the timed test became one that counts rows, it lost its other Put. With apply changed to count every deleted key itself, the tests named `TestLargeDeletion` in `member` and `mvcc`
still passed. `TestPutsCompleteBeforeLargeDeletionIsCounted` fails with that change, and needs no clock: it applies Puts between the deletion's apply and its count.
