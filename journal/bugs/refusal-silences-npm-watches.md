# One refusal silenced the later watches of npm's etcd3

- **Found by** the client tester. Release 0.4.0 has it.
- **Symptom.** After `--max-watchers` had refused one watch, that client's later watches got neither events nor an error, also without the limit.
- **Cause.** etcd3 1.1.2 sends one create request at a time, and after a refusal never sends the next. etcd refuses only forbidden and invalid watches; Levee also does at a limit and for lack of memory.
- **Fix.** Every refusal ends a stream of grpc-node with `Unavailable`, after the progress of its idle watches. The library reports the refusal, and resumes the others on a new stream.
- **Rejected, from reading the library.** If the watch is created and then canceled, `create()` succeeds, and its leftover listener discards the error.
- **Cost.** One new stream for each refusal. The resumed watches are checked again, so they get an error if the limit was lowered below their number, or their token has expired.
- **Test.** `TestRefusalEndsAStreamOfNodeAfterItsProgress`.
