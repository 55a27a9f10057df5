# After an eviction, npm `etcd3` skipped the backlog of new watches

- **Found by** the clients tester.
- **Symptom.** A client was paused for 40 s while it created 40 watches from an old revision. Two or three got none of their 20 old events, and no error.
- **Cause.** `etcd3` resumes after the last header that it saw. As in etcd, that of `created` had the current revision, and the eviction ended the stream before the watch's first events.
  By its source, jetcd resumes at the same header after `Unavailable`.
- **Fix.** If the user agent is grpc-node or grpc-java, and the watch has a start revision, the header has the revision before it. That covers every end of a stream: the same case passes if the member is killed.
- **Rejected.** That header for all clients: others may read the member's revision from it, as etcd allows. A progress response before the eviction's status: it would not cover a closed connection or a stalled member.
- **Cost.** These clients cannot learn the member's revision from such a `created` response.
- **Test.** `TestCreatedHeaderSkipsNoEventOfALibraryThatResumesAfterIt`.
