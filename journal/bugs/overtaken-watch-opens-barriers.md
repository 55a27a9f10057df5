# A compaction or a snapshot that overtakes a watch opens held barriers

**Found by** the tester of the watch fixes.

**Symptom.** A third to a half of 30 clients passed a held `Barrier`, and as many `Lock` calls failed: if a compaction followed the crash of their member by 0.1 s, or if their paused member installed a compacted snapshot.

**Cause.** The [rule for an unchanged key](ended-stream-opens-barriers.md) applied only to a watch whose start was already compacted at its creation. A running watch was canceled.

**Fix.** Before the sender cancels such a watch of clientv3, it applies the same rule from the watch's cursor, and moves the cursor if the key is unchanged.

**Cost.** Each such watch reads the index once or twice, and the other watches of its stream wait meanwhile. A watch of a range, or of a missing or changed key, is still canceled, as with etcd.

**Test.** `TestWatchOfAnUnchangedKeyOutlivesACompactionDuringItsCatchUp`, `TestWatchOfAnUnchangedKeyOutlivesACompactedSnapshot`.
