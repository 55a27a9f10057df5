# Migrating the files of formats 1 and 2

## Problem

The checksums of 0.1.0 and 0.2.0 do not cover a file's identity, so a lost write can leave the intact bytes of a deleted file. Release 0.3.0 protected only new files, and
[had given up](bugs/files-of-earlier-formats.md) rewriting old tables. Because it had to read those, it accepted an unmasked stale table in place of any table. A snapshot then spread the wrong rows.

## How to convert

| Option | Result |
|---|---|
| Compact each old table | Tried in ff21090: it raised `NOSPACE` |
| Copy each file before the store opens | Chosen. It needs the space of one file, and `mvcc` writes one format only. The background rewrite of value files is deleted |
| Wait until the upgrade commits | Not needed, which I had not expected: 0.3.0 reads masks and salts at any cluster format, so going back works after every step. Only 0.1.0 and 0.2.0 refuse the result |
| Salt a value file in place | Not built. It needs no space, but 0.3.0 would take a half-converted file for corruption. So a file that does not fit stays, and its store is compared again after each start and snapshot |
| Mix a store ID into the masks, because old table names repeat | Not built: 0.3.0 could not read them. A file beside the index records the masks of those tables instead |
| A new manifest version that says "migrated" | Not needed. Only this release writes format 4, and it migrates first, so the index's own version says so |

## How to compare

A copy keeps stale bytes, and so did the compactions of 0.3.0. No file shows that descent, so every store below format 4 is compared once, even without old files.

- `HashKV` covers only the live keys. The hash here adds the state at the compaction revision and the later events, which watches read.
- The reports ride on those of the [state hash](divergence.md), and use its rule of votes, its stop and its dispute.
- Refusing snapshots until a majority agrees would deadlock if the receiver is the missing voter. So the leader waits only while a majority is hashing, and otherwise for 4 s.
  The snapshot then carries the marker, and its receiver has no vote, so a copy cannot outvote a healthy member.

Not covered: lease rows and attachments, which have no revision at which members could compare them; a sole voter; and stale bytes that an earlier release had already copied to a majority.

## Damage without a peer to compare with

The index stores each uncompacted version twice, in a key row and in an event row, and each leased key twice. An unmigrated store now compares order-independent sums of those in one pass
over the index, with constant memory. That covers a sole voter, a backup, superseded versions and attachments. The time of that pass was not measured, and the table below excludes it.
Values and lease rows have no second copy, so no reader can tell their stale bytes from current ones if the checksum is valid.

For comparison, a sole member wrote 300 keys twice, with a compaction, a defragmentation and a stop each time. One random 4 KiB block of its store was then replaced with the bytes
that the same kind of file had at that offset after the first round. Levee 0.2.0 wrote the store, and 0.4.0 read it. Ten seeds each:

| Values | etcd 3.7.4 | Levee |
|---|---|---|
| 400 bytes, without damage | 10 right | 10 right |
| 400 bytes | 10 errors | 10 errors |
| 10,000 bytes, added after the row above had no wrong answer | 8 wrong answers without an error, 2 errors | 10 errors |

This does not reach Levee's remaining case, which needs a whole stale block of the same size at the same offset.

## Cost

One member with a budget of 512 MiB on four cores of a shared machine, 300,000 values of 1,200 bytes (365 MiB of store):

| `levee snapshot restore` of a backup of | 0.3.0 | With the migration |
|---|---|---|
| 0.1.0 | 1.52, 1.49, 1.44 s | 2.28, 2.16, 1.94 s |
| 0.2.0 | 1.64, 2.53, 1.68 s | 3.84, 2.89, 2.45 s |
| 0.3.0 | 1.43, 1.40, 1.43 s | 1.48, 1.45, 1.47 s |

Three members with 420 MB, upgraded from 0.2.0 through 0.3.0, one run: masking 6 MB of tables delayed a start by 42 to 47 ms, and all members were confirmed 3.4 s after the upgrade committed.
In the mixed cluster, a follower that needed a snapshot served after 10 s with a new leader, and after 6 to 7 s with an old one. The comparison holds back physical compaction while it runs.

## What failed

The first version reported every store as corrupt. The check of a table's bounds had always removed the mask twice, which went unnoticed while an unmasked table was accepted.

## Tests

`test/formats` loses power before each of about 60 write operations, keeping none, half and all of the unsynced data. With the data above, a member of 0.1.0 and one of 0.2.0 were each killed
four times during the migration, and then had every value under 0.3.0 and under this release. `TestMemberWithAStaleBlockOfAnEarlierFormatStopsAfterTheUpgrade` covers the comparison.
