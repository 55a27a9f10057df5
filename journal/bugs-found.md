# Bugs found

The first five were found by `levee-bench verify` and the tests in `test/regression`, in the first half hour in which
the server ran. None lost a write or gave a wrong answer. Four made members or the whole cluster unavailable.

## Every member refused all writes, for good

- **Symptom.** After about two minutes of light load, all members answered every write with `too many requests`. A restart
  did not help, and a member that had just installed a snapshot had it too. Seeds 141, 142, 151, 234, 241 and 242.
- **Cause.** Write back-pressure counted the sublevels of the index's level 0, and was complete at 40. Pebble schedules a
  compaction by the greatest number of files over any one key. With a short history, each file of event rows overlaps
  only its neighbor: the failed index had 47 sublevels and a depth of 6. Writes waited for work that nothing had
  scheduled. It appeared when a tuning change (c25a47a) raised the compaction threshold to 14.
- **Fix for the kind** (440d2c4). Back-pressure uses the number by which Pebble itself schedules, so it cannot be positive
  while no work is due. An idle chain is also compacted, because it slows reads.
- **Lesson.** It needs age, not load: the seeded runs of 30 s cannot reach it. Two small scenarios of 150 puts with a physical compaction
  each did not reproduce it either, so its regression test is in `internal/storage/mvcc`. Run the long mode after any change
  to storage tuning.

## A wiped founder never rejoined

- **Symptom.** The other two founders were replaced, and then the third lost its disk. It waited for ever to found a cluster,
  and refused the live members that dialed it. Seeds 312, 121, 122, 132 and 133.
- **Cause.** An empty member asked only the peers in its `--initial-cluster`, which no longer existed. Any cluster whose machines
  are replaced one by one gets there.
- **Fix for the kind** (575d0f4). An empty member also asks the members that dial it.
  `TestDamagedFounderRejoinsAfterOthersWereReplaced` covers empty and old disks.

## A damaged index file made the member exit at every start

- **Symptom.** A deleted or truncated table, a deleted manifest or format marker, or a garbled options file. Seeds 111, 103 and 211 to 214.
- **Cause.** Only errors that Pebble marks as corruption set the data aside, and Pebble does not mark these.
- **Fix for the kind** (c2f0fcd, e9af94a). The default is reversed: every failure to open the index is corruption unless it is
  an error of the operating system. So is a store that is older than its log.
- **Lesson.** Random corruption found one file type per run of two minutes. Enumerating every type of file with three kinds of
  damage found the rest in 35 s, and is now `TestRecoveryFromCorruptFile`.

## A damaged identity file did the same

- **Symptom.** The member exited and told the operator to empty the directory. Seed 201.
- **Cause.** Recovery assumed that the identity survives.
- **Fix for the kind** (88eec10). The data is set aside and the member rejoins as an empty one. A marker keeps it from founding a new cluster.

## A stream that ended inside a message failed as `Internal`

- **Symptom.** SIGTERM while a watcher was stalled gave `Internal: unexpected EOF`. clientv3 does not retry a read after
  that, and resumes a watch without any backoff. Seeds 1 and 102.
- **Cause.** Large messages are written in pieces. A handler that was interrupted between two pieces sent its status after a truncated
  message, and gRPC's client reports the truncation instead of the status.
- **Fix for the kind** (f86cbfd). `internal/server/rpc` closes the connection whenever a handler ends with bytes still owed, so the client
  sees `Unavailable`.

## An evicted stream ended without its revision

- **Symptom.** `TestCompactionWhileStreamIsBlocked/evicted` failed once in three runs. The member counted the eviction, but the client received no
  `last_delivered_revision`. No event was skipped. The `prev_kv` scenario failed in the same way with 100 KB events, 6 times in 6 once a pause of
  5 s followed the compaction.
- **Cause.** The stream was stalled between two pieces of an event, and pieces can be as small as 8 KiB. A status can follow only a complete
  message. After 30 s the pin expired and compaction removed the value, so the connection was closed.
- **A wrong first answer.** We took this for a limit, and let the `prev_kv` scenario accept `Unavailable` for large events. The second test showed
  that it hits ordinary events too. The scenario is strict again.
- **Options.** Holding the pin for the 10 minutes of draining lets one stopped client block physical compaction, and with it the recovery from a
  full quota. Reading the rest at the eviction is too late, because the pin expires at the same moment.
- **Fix.** A stream that blocks inside a revision for 250 ms reads the rest of it into reserved send memory, and no longer depends on the store. The rest
  must fit in the first quarter of the pool, or in 16 KiB; a revision beyond that still ends as `Unavailable`. The first version read as much as fitted in
  half of the pool. Existing tests showed that it crowded out the streams that read, and that a stream could wait for memory which it held itself.

## Found by reading the code

The simulation and the fault runs had passed with all of these. Most need a condition that they did not draw: changed flags, a second
restore, a second process, a disk that is slow for long, or a snapshot from a corrupt member. Each was reproduced by the named test before its fix.

| Symptom | Cause | Fix for the kind | Test |
|---|---|---|---|
| A member serves other data than its peers, for good | Two restores of one backup had one cluster ID, and wrote different entries at equal indexes and terms. A directory of the first passed for an old disk of the second. | Every cluster's first leader draws a random ID. The hash of the backup only lets the restored members meet. | `TestDirectoryOfAnEarlierRestoreIsRefused` |
| An old disk is Verified, so it can outvote an acknowledged write | The witness is named after the name and peer URLs. After a change of either, the former witness stayed, and matched the copy taken before the change. | A file named after the node ID says which witness is current. Naming the witness itself so was rejected: an empty member has no node ID to find its voter count by. | `TestRollbackOfDirectoryAndFlagsIsNotVerified` |
| A write is applied twice | A second process with a member's node ID reset the leader's last sequence number. The first reconnected and resent its batches. | The leader keeps the number per incarnation, for the term. | Scenario "second process of a member connects...", `TestSecondProcessOfARunningMemberIsRefused` |
| One corrupt member becomes two | A snapshot copied damaged files under fresh checksums. | The sender verifies the files as it streams them, and hands over. Setting its data aside instead could leave a damaged majority, if the receiver is empty. | `TestDamageAtRestIsNotSent` |
| No leader is ever elected: 95 terms in 100 election timeouts | An election needs two consecutive fsyncs, and the candidate waited for exactly one election timeout. Fsyncs of 0.6 timeouts were enough. | The timeout doubles with each term that has no leader, up to 8 times. | Scenarios "election with slow disks", ordinary and unanimous |
| A watch ends silently | After a compaction between two fragments, the cancellation of a blocked stream went into the read-ahead queue, which nothing flushed. | Responses without events are never read ahead. | `TestCompactionBetweenFragmentsReachesABlockedClient` |
| A watch is cancelled as compacted although its next event exists | If an event arrived during a delivery, the cursor stayed inside the delivered revision, and a compaction of that revision failed the next read. The model test showed it at times. | A watcher that has consumed its backlog moves past the published revision. | `TestCompactionOfADeliveredRevisionCancelsNoWatch` |
| A write times out after a connection reset | The follower had forgotten its leader when it reconnected, so it resent nothing. | It also resends when it hears from the leader again. | Scenario "batch is lost with the connections..." |

## With TLS, waiting writes stalled their whole connection

- **Symptom.** While the write pool stayed full, as it does without a leader, each write in one TLS record waited a second of its own.
  Reads, pings and window updates behind 100 writes would wait 100 s; the stated limit is 1 s. Found by reading the code.
- **Cause.** The arrival log took the kernel's queue for all unread input. `crypto/tls` buffers at least a record, and does not say how much.
  The tests of the pause used only plaintext.
- **Fix.** With TLS, the log counts encrypted bytes, and a frame is as old as the first byte of the socket read that completed it.
  `TestCallsInOneTLSRecordShareTheMaximumDelay` timed out after 30 s before the fix.

## The event loader evicted the block that its streams waited for

- **Symptom.** With more than 64 streams catching up, none advanced, and the loader read the same blocks without end. It needs a cache that
  holds fewer than eight new blocks: keys far above the default limit, or a small budget whose ring advances during the load. Found by reading the code.
- **Cause.** To save wakeups, the loader had begun to read eight blocks before it answered the requests. That assumed that eight blocks stay cached.
- **Fix.** It also stops once a quarter of the cache is new, counting the ring's blocks.
  `TestLoaderKeepsTheRequestedBlockUntilItsStreamsAreWoken` did not end before the fix.

## Failures in which the test was wrong

- **The peer proxy** collapsed under `-race` on an overloaded machine; see `fault-checking.md`.
- **Ports.** Two test clusters out of about 100 failed to start, because a probed port was taken before the member bound it. `localcluster`
  now reserves its ports (5899a38).

## A failure in which the test was right

`TestNarrowWatchersShareCatchUp` allowed 20 scans for 40 streams, sometimes failed, and was relaxed to 80, which no sharing at all would pass.
On one processor it took 38 scans in 8 runs of 8: the loader and the stream that it had woken last ran alone until that stream was current.
The loader now yields after it wakes streams. That gives 1.0 scans on one processor, and at most 3.7 in 70 other runs on a loaded machine. The bound is 20 again.
