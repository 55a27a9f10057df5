# One refusal silenced the later watches of npm's etcd3

- **Found by** the client tester. Release 0.4.0 has it.
- **Symptom.** After `--max-watchers` had refused one watch, that client's later watches got neither events nor an error, also without the limit.
- **Cause.** etcd3 1.1.2 sends one create request at a time, and after a refusal never sends the next. etcd refuses only forbidden and invalid watches; Levee also does at a limit and for lack of memory.
- **Fix.** Where etcd has no refusal, a watch of grpc-node is created and then canceled with the reason. The stream and its other watches continue.
- **Failed attempt.** Ending the stream after each refusal. The watch tester found that the running watches then failed at their resumption: their token had expired, another client had taken their slots, or a compaction fell between two streams.
- **Rejected.** A refusal and then a second `created`, which would advance the library's queue. Any other client would match it with its next request.
- **Cost.** `create()` succeeds, and the watcher then emits `error`, as for a compacted start revision. After a forbidden or invalid watch the library still creates no further one, as with etcd.
- **Test.** `TestWatchOfNodeAboveTheLimitIsCreatedAndThenCanceled`.
