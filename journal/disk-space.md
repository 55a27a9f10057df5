# Quota, full disks and restarts

## The problem

An audit of release 0.1.0 reproduced these faults:

- With a quota of 512 MiB and one stopped follower, 10 MB of live data made the cluster read-only, because the retained log counted.
- One full disk, even a learner's, raised `NOSPACE` for everyone.
- A start on a full disk panicked, a fresh volume of 750 MiB refused its first Put, and `Defragment` on a half-full disk left the alarm behind.
- A restart trusted what the killed process had left in the page cache.

## What the quota counts

| Option | Result |
|---|---|
| Files, minus the retained log and the estimated garbage | Rejected by reading. The estimate is a sample, the copier doubles new values for 10 s, and versions that it skips exist only in the log |
| A counter in the Writer, reduced by physical compaction | Rejected by reading. Physical compaction waits for the copier and for pins, so a client that compacts every second would fit in etcd and not here. It also keeps the previous values of the compaction revision, which is why deleting and compacting at that revision freed nothing |
| **Two cursors over the event rows**: one adds what events wrote, one subtracts what logically compacted events superseded | Exact, and equal on all members. Apply does no extra work, and no command changes. It costs two more passes over the event rows |

The model and crash tests compare the count with the model's at every check. 0.1.0 ignores the row, so a start counts again if physical compaction has passed it.
A member that replays old entries can be above the quota at that moment, so it makes a linearizable read before it raises the alarm.

## Who uses the reserve

My first design had the leader withhold entries from a nearly full follower, to save that follower's reserve for the day when no majority has room.
That saves nothing. To help a later commit, the follower must first store every entry that it skipped, so it ends with the same free space. A member therefore
replicates until its reserve is almost gone, and only reports its state. That needs one optional field in the follower's status, and no new command.

A silent voter is the hard case. Counted as full, it lets a rolling restart beside one full disk raise an alarm that only an operator clears. Counted as having
room, it lets the one full voter use up its reserve, and then not even a delete commits. It counts as having room for 30 election timeouts: at 9 MB/s that is
270 MB of the 480 MiB between the two thresholds. Faster writes [end that grace early](bugs/silent-voter-uses-up-a-reserve.md).

The alarm still needs `alarm disarm`, as in etcd.

## ENOSPC between two measurements

Another program can fill the disk at any time. A failed log write is permanent, and Pebble panics when it cannot write its manifest. Pebble's `vfs.OnDiskFull` retries
only once, and blocks deletions while its callback runs. A small wrapper now deletes the reserve and repeats the write until it succeeds, so the disk is merely slow.
Tables, runs and the preallocated segment fail instead: a waiting merge would hold the space that the log needs. A sync is never repeated.

The reserve is deleted when 1/16 of the disk is free, and log segments and merges are at most a quarter of that. So `test/space` fills real file systems of 128 to 512 MiB, with default settings, in seconds.

## What a restart may trust

| State left by a killed process | Fix |
|---|---|
| The value manifest is renamed, and its directory not synced | Open syncs the directory first |
| A directory exists, and its parent is not synced | `CreateDirectory` syncs the parent in that case too |
| Log bytes whose `fsync` failed are readable and marked clean | Recovery writes the unsynced suffix again, syncs and reads it again |
| Pebble's manifest has an unsynced record | None. I wrote one after reading `pebble.Open`, but the test passed without it: replaying the empty write-ahead log file causes a flush, which writes a new manifest. The test stays |

Corruption makes a member discard its data and ask its peers. Bytes with a valid checksum that fail to decode are the same on the peers, so one such value would have emptied
every member that read it. They now fail the one read.
