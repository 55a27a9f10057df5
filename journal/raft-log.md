# The Raft log

## Problem

The log is the only synchronous write, the home of recent values, and what a paused member catches up from. Ten minutes
of the default traffic are 9 million writes and several GB. So neither memory nor start-up time may follow its size, a
value's address must stay valid until its segment is deleted, and no reader may wait for an fsync. etcd's WAL meets none of
these: it is read whole at start, and followers are served from memory.

All measurements: one 32-core VM, ext4 on a virtio disk, other jobs running. That file system has **no journal**, which I
learned only after expecting five members to contend for one. With a journal, a sync of a growing file also commits a
transaction, so the gains below are probably understated there. That was not measured.

## Replacing a suffix

| Option | Verdict |
|---|---|
| Truncate and overwrite | Reuses addresses, changes files that a snapshot has hard-linked, and takes several steps across segments. `vfs` has no truncate either |
| Append the new entries, and let the later record win (etcd) | Indexes in a segment are no longer monotonic, so finding one needs a per-entry index or a replay |
| **Start a segment whose header names the last valid entry** | Chosen. Atomic by rename, and each segment is one consecutive run |

It costs two or three syncs, only when a new leader overwrites something. The same operation turned out to serve three more
cases with no new format: cutting a received snapshot at its index, discarding a torn tail (the first write after a start opens
a segment), and skipping past the old cluster's entries in a restore.

## Finding an entry

An offset for each entry is 72 MB per 9 million entries, and a start would have to read it. A sparse index file for each
segment adds a file, a cache and a crash step. Instead each segment has about 32 seek points, stored in the *next* segment's
header, so sealing writes nothing to the sealed file. Memory is about 500 bytes per 64 MiB segment. A random read skips up to 2 MiB,
so a ring of the 64 latest read positions lets a sequential reader skip nothing.

`go test ./internal/storage/raftlog -bench LargeLog`, 1 GB of 9 KB entries in the page cache, one run:

| | |
|---|---|
| Open (16 links and a nearly empty last segment; a full one adds a 64 MiB read) | 2.4 ms |
| Sequential `ReadEntries`, 1 MiB at a time | 894 MB/s |
| One random entry | 0.30 ms |
| One random value of 1,400 bytes | 2.4 µs, no allocation |

Start-up is still linear in the number of segments, at one small read each: 800 reads for 50 GB.

## Torn write or corruption

"An invalid record followed by a valid one is corruption" is wrong, because unsynced blocks reach the disk in any order.
"An invalid record in the last segment is torn" silently drops acknowledged entries. So each batch records how much of the segment was
synced when it was written, and damage below any such mark is corruption. Finding the marks after damage means searching raw bytes, which
include client values; the random salt keeps a value from imitating a mark.

The batches of the very last sync have no later mark. Writing one after every sync would add a write per sync and still not be durable.
The witness already detects a disk that lost its last sync, so only `Close` writes one.
After a reboot the member is unverified, which protects the lost batch too (`TestHolderWithADamagedLastBatchCannotFormMajority`). A rebooted sole voter cannot tell such damage from a torn write.

## The cost of a sync

Five files, each with a 9,000-byte write and an `fdatasync` per millisecond, three rounds of 2 s. "Busy" adds five writers of about
60 MB/s with an fsync per 8 MiB, like compactions. Ranges of the three rounds:

| File | p50 µs | p99 µs | CPU µs per sync, with the timer | Busy p50 µs | Busy p99 µs |
|---|---|---|---|---|---|
| Growing | 664-869 | 2,288-3,011 | 365-427 | 909-1,137 | 4,047-5,330 |
| `fallocate` | 643-680 | 2,670-3,147 | 334-377 | 800-904 | 4,480-5,240 |
| Zeros, 1 MiB writes | 430-527 | 1,032-2,656 | 301-355 | 564-611 | 3,977-4,651 |
| Zeros, 4 KiB writes | 430-491 | 1,624-2,242 | 302-341 | 487-557 | 4,449-5,373 |
| Zeros, then dropped from the page cache | 557-565 | 1,473-2,333 | 324-352 | 658-736 | 4,251-4,764 |
| Zeros, `O_DIRECT` | 352-418 | 933-1,891 | 206-267 | 463-513 | 4,014-5,025 |

- `fallocate` gains little: the first write to an unwritten extent still changes metadata.
- Zeros that left the page cache lose part of the gain, because a partial block is read before it is written.
- `O_DIRECT` is the fastest, by about 75 µs. It was rejected because the copier and lagging watchers read the last minute of the log,
  and would then read all of it from disk.
- Recycling deleted segments needs no zeros, but a snapshot may have linked the file and a reader may have it open. It also gives nothing until
  the first compaction frees a segment. It was [added later](partitioned-values.md#log-files-are-recycled).

Chosen: a goroutine fills the next segment with zeros once the current one is half full. That doubles the log's writes, so it happens only while the
average sync is at most 64 KiB. A bulk load, a catch-up or a slow disk makes batches larger, which turns it off when bandwidth matters. If the file is
not ready, the segment just grows.

In the real log (`-bench AppendAndSync -benchtime 60000x`, back to back, in a 256 MiB cgroup, three alternating rounds):

| | Mean µs | p50 µs | p99 µs | Cgroup limit hits |
|---|---|---|---|---|
| Growing | 440, 562, 471 | 416, 455, 426 | 801, 1,912, 1,252 | 69,000 |
| Zeros | 409, 340, 341 | 319, 353, 320 | 1,528, 875, 1,002 | 50,000 |
| Zeros, and sealed segments dropped from the page cache | 434, 371, 323 | 368, 366, 324 | 1,662, 965, 917 | 0 |

Zeros gain 24% at the median, less than the probe's 35 to 45%, and nothing that can be told from noise at p99.

## The page cache

I expected a cgroup in constant reclaim to slow appends, and planned to drop old segments with `FADV_DONTNEED`. The last row above shows
no gain from removing 50,000 limit hits: the log's pages are clean and written once, so they are cheap to reclaim. Dropping them would only take
them from lagging watchers. The log therefore gives no advice. Anonymous and dirty memory together peaked at 9 MiB. The effect on the
index's cached pages was not measured.

## The tail cache

It keeps the entries that Raft passed to `Append`, not a copy of their bytes. `ReadEntries` then allocates one slice, and `ReadAt` is a binary
search by address. A byte ring would bound memory more exactly, but costs a copy in and a decode out for each follower.

## Tests

`diskio/crashtest` clones the file system before every write operation, keeping none, half and all of the unsynced blocks and directory entries. Each clone
must recover to a batch at or after the last synced one, and accept another. Other tests fail each operation in turn, and flip a bit in every byte of a log.
