# A padded unary response was a partial success for some clients

- **Found by** the second clients tester.
- **Symptom.** During compactions, the Erlang client eetcd returned 1,384 to 2,692 of 3,000 keys with no error. By its source, jetcd would too.
- **Cause.** After a read error within a large unary response, the member padded the message, and sent the error in the trailers. Those libraries return the first
  complete message.
- **Fix.** Only grpc-go, which reads the trailers and needs the padding to report them, gets it. Any other client gets a truncated message and the status. Its unary
  `Range` also pins its revision, so that a compaction does not end it, as with etcd.
- **Rejected.** Truncating alone: eetcd then fails with a match error instead of the status. Truncating or invalid padding for all: grpc-go reports `Internal`, and
  kube-apiserver needs the compacted error.
- **Cost.** The behavior depends on `user-agent`. A pinned response delays reclamation while it makes progress.
- **Test.** `TestUnaryRangeOfAnotherLibraryOutlastsACompaction` and `TestStatusFollowsATruncatedMessage`.
