# A busy member refused a backup with an error that is not retryable

- **Found by** a [random overload run](../random-overload.md#long-runs), and reproduced by the tester of suspected bugs.
- **Symptom.** During a long revoke, a backup got `FailedPrecondition` and the advice to use `--allow-stale`.
- **Cause.** Every failure of the wait for the latest writes had that code, including its timeout of 7 s.
- **Fix.** The backup keeps waiting while the member has a leader and is not [stalled](silent-watch-on-stalled-member.md).
- **Cost.** A backup can wait for as long as its client allows.
- **Test.** `TestBackupAndWatchOutlastTheRequestTimeoutDuringALongApply`.
