# An idle watch of a range resumes as compacted

**Found by** the tester of known bugs.

**Symptom.** clientv3's `naming` channels closed for good: 11 of 30 after a crash of their member, and 14 of 8,000 after a pause of their process.

**Cause.** clientv3 resumes after its last response. No progress notification can precede a crash or a reset, and a cut-off member does not know that one is needed.

**Fix.** Before a compaction's events are reclaimed, each member adds their keys to a bounded set of intervals, each with its last revision. A watch of clientv3 whose range has no such change passes the compaction.
The set restarts at every revision that the member cannot read or that has no event, and is not used for revisions copied from another cluster, whose snapshots lack deletions.

**Rejected.** A progress notification after each compaction. clientv3 passes every one to its caller, and no other response moves the resume revision. Its own packages ignore them,
but a program that takes any response for a change, or reads `Events[0]`, would go wrong in plain use.

**Cost.** One more scan of the compacted events' keys (0.4 s per million random keys, in one run), 200 KiB, and a physical compaction that starts up to 250 ms plus that scan later. Unlike etcd, such a new watch from a compacted revision above 1 is accepted.

**Open.** A snapshot does not carry the set, although [a restart now keeps it](restart-forgets-compacted-keys.md).

**Tests.** `TestIdleRangeWatchResumesAfterACompactionThatItsMemberMissed`, `TestCompactedRangeWatchOfClientV3ResumesOnlyIfItsRangeIsUnchanged`, `TestRangeWatchDoesNotResumeAcrossUnknownHistory`, `TestChangedKeysOmitsNoChange`.
`TestIdleRangeWatchResumesAfterASnapshot` is expected to fail.
