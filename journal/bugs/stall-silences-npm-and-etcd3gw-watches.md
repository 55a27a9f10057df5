# A stall silences the watches of npm's etcd3 and of etcd3gw

- **Found by** the client tester. Release 0.4.0 has it, and etcd does not. **Open** for etcd3gw.
- **Symptom.** A follower lost large peer packets for 15 s, and recovered. Two of three npm watches, and the watch of etcd3gw, got neither events nor an error afterwards.
- **Cause.** A stalled member ends its watch streams, so that clients move. npm's `etcd3` resumed with an expired token, and created no watch after the first refusal. The reader thread of etcd3gw dies at any end of a stream, and its iterator blocks.
- **Fix, for npm.** [A refusal ends a stream without running watches](refusal-silences-npm-watches.md), so each watch gets `invalid auth token`. On etcd they would continue.
- **Rejected, for etcd3gw.** Keeping the streams of the gateway open. etcd3gw has the default user agent of `requests`, so every other client of that library would stay on a stalled member without events or an error, which 0.4.0 prevents. Only etcd3gw can report the end.
- **Tests.** `TestRefusalEndsAStreamOfNodeWithoutWatchers`, and the expected failure `TestWatchOfEtcd3gwOutlivesAStall`.
