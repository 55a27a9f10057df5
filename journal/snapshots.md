# Snapshots, backups and the etcd import

## Problem

A member that is beyond the retained log needs the whole state, 6 GB of values, within 60 s, while both ends stay in 2 GiB and
clients keep writing. In a cgroup, dirty pages count, and so does the damage from evicting the index's cached pages. Operators need the same
state as a file from `etcdctl snapshot save`, and a way in from etcd that keeps its revisions.

## Files or rows

| Option | Verdict |
|---|---|
| Stream keys and values, and write them through the store | Independent of the file formats, but the receiver rebuilds the index and sorts the values. The etcd import below does exactly that, and takes 47 s |
| **Stream the files** | Chosen: 6 to 7 s for the same data. Values stay compressed, and their log addresses stay valid because the segments travel unchanged |

The price is that a backup is tied to the store's format version, and that the archive's checksums cover only the transfer. At first I accepted that
damage at rest is copied. Between members it no longer is (see `bugs-found.md`). In a backup it still is, and shows when it is read.

The sender hard-links the checkpoint and the segments, so it holds back log deletion for milliseconds, not for the transfer. A slow receiver
costs it only disk space.

The plan was to cut the last segment at the snapshot's index, which needs that entry's offset and a rewritten state record. It is sent whole instead. The receiver
uses the log's ordinary suffix replacement to void the later entries and store its own term and vote. The log and the store are in one directory, so the installation is one rename.

`archive/tar` was considered for the stream. It has no checksums and no total size for the free space check, and its links and special files are
only more to refuse.

## The page cache

The linked files are the live ones. Buffered reads would push the index out of the page cache, and `FADV_DONTNEED` after reading would evict the very
pages that the member uses. So the sender reads with `O_DIRECT`. The receiver starts writeback every 4 MiB and drops what is written, which bounds its dirty
pages at 8 MiB. Restoring 3.5 GB peaked at 12 MiB of anonymous and dirty memory. Neither choice was measured against its alternative.

## A restored log must not be replayable

My first design kept the backup's log and only replaced the membership. In a small cluster that log still starts at entry 1, so a member that joined
later would have replayed the old cluster's entries, membership changes included, and missed `--bump-revision`. The import's entries are not even requests.
The segments cannot be deleted, because they hold values. So the log got a third kind of link, which marks all earlier entries as compacted and keeps their bytes.

Restored members recognize each other by a hash that includes the file's SHA-256. With an ID from the member list alone, members that were restored from
different files would agree on one log index and hold different data. At first that hash stayed the cluster ID, which had the same defect for two
restores of one file (see `bugs-found.md`).

## Reading etcd's file

The first reader used bbolt's cursors, with `recover` and `SetPanicOnFault` for damaged pages. That was not enough. Within a minute the fuzzer found a branch
page with a wrong element count on which reading never returned: bbolt checks no bounds and no depth. The reader now uses bbolt for the lock and the meta page, and
walks the trees itself with checked `pread` calls. That also lets it prefetch a branch's children, which is meant for files that churn has scattered. The file below had little churn.

| Reader | Import of 8.2 GB | User + system CPU | Peak anonymous and dirty | Cgroup limit hits |
|---|---|---|---|---|
| bbolt's mapping, with `MADV_NORMAL` | 116 s | 99 + 102 s | 703 MiB | 15.5 million |
| Checked reads | 47 s, 47 s | 82 + 36 s, 90 + 37 s | 695, 721 MiB | 1.2, 1.3 million |

The runs were minutes apart on a machine with other load, and the store's merges also became cheaper between the rows, so not all of the gain is the reader's.

The import uses the ordinary write path: one goroutine decodes and compresses, another appends to the log and writes the index, and the copier sorts the values into the value store. Building the
store's files directly would be faster, but would be a second writer of those formats for an operation that runs once per cluster.

## The full-size runs

Two runs on one 32-core VM that other jobs also used, the first with the mapped reader. etcd 3.7.4 was loaded with 2 million keys in random order (log-normal values, mean 3 KB, 2% on
1,000 leases), then 50,000 skewed Puts and deletes with a compaction in the middle. Each Levee cluster had **one voter**, and each process its own 2 GiB cgroup. The load was
15,000 Puts/s, 80% of them heartbeats, timed from their scheduled start. No write failed, and nothing was OOM-killed.

| Step | First run | Second run |
|---|---|---|
| Import, compared with the running etcd: keys with all fields and 5.99 GB of values | 1,995,865 equal | 1,995,951 equal |
| Events with `prev_kv`, from the compaction revision on | 24,943 equal | 24,950 equal |
| Keys attached to the 1,000 leases, and their TTLs | 39,956 equal | 40,056 equal |
| The load alone, 5 s, just after that: p50, p99 | 2.8, 139 ms | 6.4, 153 ms |
| Backup of 3.5 GB under load | 14.6 s | 15.4 s |
| Writes meanwhile (12 s): p50, p99 | 4.7, 51 ms | 5.5, 271 ms |
| Restore of that backup | 4.3 s | 5.4 s |
| Its keys, compared with the source at its revision | 2,001,102 equal | 2,001,206 equal |
| Snapshot of 3.7 GB to a new learner under load: installed, serving | 6.1, 7.5 s | 7.4, 9.2 s |
| Writes meanwhile (15 s): p50, p99 | 3.0, 35 ms | 6.8, 102 ms |
| `HashKV` of the learner | Equal | Equal |
| Peak anonymous and dirty memory: the sender over the whole run, the learner | 1,231, 358 MiB | 1,208, 336 MiB |

The p99 without any transfer lies within the range of those with one, so these runs do not resolve what a transfer costs the writes, and the 271 ms is unexplained.
The transfer was over loopback. At 10 Gbit/s the network would need 3 s, and at 1 Gbit/s 30 s.

One attempt failed, because its backup came from an earlier development build, and a row of the store had gained fields since then without a new format version.
The restore refused it, but as corrupt. A backup outlives the build that wrote it, so every change to the store's rows must raise the store's version and keep reading the old one.
