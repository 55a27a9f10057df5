# At a watcher limit, npm's etcd3 lost the error, and its candidate blocked an election

- **Found by** the client tester. A regression of 9bf4a1da, in no release.
- **Symptom.** A campaign above `--max-watchers` emitted neither `elected` nor `error`, and kept its key. Of five watches from `Promise.all` at a limit of two, two were silent.
- **Cause.** The watch was created and then canceled, so `create()` succeeded. Its leftover listener discards an early error, and the election waits in `Watcher.cancel` for an answer that no server sends.
- **Fix.** The watch is refused again. [The other answers](refusal-silences-npm-watches.md) are worse.
- **Cost.** That bug is open again for a client with a running watch, as in 0.4.0.
- **Test.** `TestWatchOfNodeAboveTheLimitIsRefusedAndTheOthersContinue`.
