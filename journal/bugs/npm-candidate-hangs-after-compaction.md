# After a compaction and a crash, a candidate of npm's etcd3 blocked its election

- **Found by** the client tester. etcd 3.7 and release 0.4.0 have it.
- **Symptom.** A waiting candidate emitted neither `elected` nor `error` after its member was killed, and kept its key.
- **Cause.** It resumed its idle watch at a compacted revision. After that error the library waits in `Watcher.cancel` for an answer that no server sends.
- **Fix.** A watch of grpc-node passes compacted revisions that have no event for it, as one of grpc-go does.
- **Cost.** Such a watch runs where etcd reports a compaction. If the awaited key did change in those revisions, the library still hangs, as with etcd.
- **Test.** `TestCompactedWatchOfNodeResumesOnlyIfItsKeyIsUnchanged`.
