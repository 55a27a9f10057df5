# A cut-off, stalled or stopping member opens held barriers

**Found by** the tester of known bugs.

**Symptom.** About a third of 30 clients passed a held `Barrier`, and their `naming` channels closed.

**Cause.** The member ended their streams. clientv3 resumed each idle watch after its last response, which was compacted, and `Barrier` takes any end of its watch for a release.

**Fix.** Before the end, each watch that would resume as compacted gets a progress notification. Other watches get none, because their callers may read `Events[0]` unchecked.
clientv3's watch of one key is also accepted from a compacted revision if the key's version is older. A recovery can hide a change that the client saw, so the start must not lie before a jump of the revision.

**Cost.** A stream ends up to 1 s later, and such a resumption reads the index once or twice. A range still resumes as compacted after a crash, as with etcd.

**Test.** `TestEndReportsProgressOnlyToWatchesOfClientV3ThatWouldResumeAsCompacted`, `TestCompactedWatchOfClientV3ResumesOnlyIfItsKeyIsUnchanged`, `TestWatchDoesNotResumeAcrossARecovery`.
