# A slow flush made a clean stop fail

- **Found by** two full test runs on contended virtual machines.
- **Symptom.** `TestOpenStatesTheBudgetThatTheIndexNeeds` failed with `context deadline exceeded`.
- **Cause.** The flush in `Close` has 30 s. With keys of 1 MiB and the race detector it took longer, and `Close` returned the timeout, although that flush only saves a replay of the log.
- **Failed attempt.** The test flushed before its first `Close`. Its last `Close` then failed in the same way.
- **Fix.** `Close` logs the timeout and succeeds. Only [the restore](restore-not-flushed.md) relied on that flush, and now has its own.
- **Cost.** None.
- **Test.** `TestCloseSucceedsIfItsFlushTimesOut`.
