# A refused watch silences the later watches of npm's etcd3

- **Found by** the client tester. Release 0.4.0 has it. **Open** for a client with a running watch.
- **Symptom.** After `--max-watchers` had refused one watch, that client's later watches got neither events nor an error, also without the limit.
- **Cause.** etcd3 1.1.2 sends one create request at a time. Only a response with `created` and without `canceled`, or a new stream, makes it send the next. etcd refuses only forbidden and invalid watches; Levee also does at a limit and for lack of memory.

| Answer | The refused `create()` | A waiting `Campaign` | Running watches | Later watches | Other clients of grpc-node |
|---|---|---|---|---|---|
| A. Refuse, as etcd and 0.4.0 | Rejects | Gets the error | Continue | **Silent** | Correct |
| B. Refuse, and end the stream (b68e5eff) | Rejects | Gets the error | **Can fail** at their resumption: an expired token, a taken slot, a compaction | Created | Lose their stream |
| C. Create, and then cancel (9bf4a1da) | **Succeeds**, and its leftover listener can discard the error | **Hangs**, and blocks the election | Continue | Created | Correct |
| D. C, and answer the cancel request | As C | **Crashes**: `Failed to find watcher` | Crash | Crash | Correct |
| E. Refuse, and then send a second `created` | Rejects | Gets the error | Continue | Created | **Match it with their next request** |
| F. B without a running watch, otherwise A | Rejects | Gets the error | Continue | Created, or as A | Lose an empty stream |

B and C shipped in no release, and testers showed their failures. D and E come from reading the library. With every answer, an `ElectionObserver` whose watch is refused waits in `Watcher.cancel`.

- **Fix.** F. No answer is right in every case, and F is the only one that improves on 0.4.0 and fails no watch that worked there. It also covers a resumption with an expired token, where each watch now gets its error.
- **Cost.** One new stream for each refusal of a client without a running watch.
- **Tests.** `TestWatchOfNodeAboveTheLimitIsRefusedAndTheOthersContinue`, `TestRefusalEndsAStreamOfNodeWithoutWatchers`, and the expected failure `TestNodeWithARunningWatchCanCreateOneAfterARefusal`.
