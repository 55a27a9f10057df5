# A snapshot installation ended the response of a Txn

- **Found by** the ranges tester.
- **Symptom.** A follower that was sending 80 MB at 3 MB/s got a snapshot. A read-only `Txn` then failed as compacted, and an applied `DeleteRange` lost its
  previous values.
- **Cause.** The response reads from the store under a pin, and the installation replaces the store.
- **Fix.** After it has received a snapshot, the member waits up to one minute for the pins that exist, and delays new read-only `Txn`s. It waits before Raft
  accepts the snapshot, so it can still vote. A voter stops waiting if the other voters that it reaches are no majority.
- **Rejected.** Keeping the old store open needs the memory of two. An unlimited wait lets one slow client keep a voter out. The first version also waited on a
  voter that every commit needed.
- **Cost.** An installation starts up to 0.25 s later, and up to a minute with a slow client. A response that needs longer, or whose member is needed, still fails
  with an explicit error.
- **Test.** `TestInstallationWaitsForPinnedReads` and `TestReadsDelayAnInstallationOnlyWhileTheOthersCanCommit`.
