# A suspension outlasted the restore that caused it

- **Found by** the tester of the [renamed restore's fix](renamed-restore.md).
- **Symptom.** One of five voters was restored alone. A former member reached it, was suspended, and was paused. The restore yielded to the others and exited. The resumed member then suspended its leader, until it was stopped. No data was lost.
- **Cause.** `restoredVoters` has no timeout, and a restore that yielded answered for only about one election timeout before it exited. The renamed restore's fix had extended the exit to renamed restores.
- **Fix.** The stop is committed and stored as before, but the process exits only once every other former member has called it with a leader, which a suspended member does not present.
  Until then it refuses its clients and answers `restore-suspended`. It waits for all members, because an earlier process may have suspended any of them.
- **Found by the tester of this fix.** An empty member joined the stopped cluster through a member that had not exited, and the healthy cluster stayed suspended. Such a member now counts as silent (`TestEmptyMemberTreatsAMemberOfAStoppedClusterAsSilent`).
  A call from 0.1.0, which lists no members, ended the wait for all (`TestCallerWithoutAMemberListEndsOnlyItsOwnPendingCall`).
- **Why it is safe.** No rule for ending a suspension has changed. The answer comes only from a member without requests whose cluster has stopped for good.
- **Not built.** A leader that tells its members which restore has yielded. A restore can yield, serve again and accept a write, so an old report could end a necessary suspension.
  Waiting only for the callers that this process has suspended misses a restart of the restore.
- **Cost.** While a former member is down or cut off from it, the restored member answers `Unavailable` instead of exiting, until the operator stops it. So do renamed members of one restore, which take each other for missing.
  The resumed member's first status can still suspend its leader, until its next one.
- **Limit.** If the restored process is killed before the member resumes, the suspension stays, as for any restore that is down. Starting that voter with a new data directory ends it.
- **Tests.** `TestMemberThatIsPausedWhileTheRestoreStopsResumesWithoutSuspension`, `TestStoppedRestoreYieldsUntilEveryFormerMemberHasCalledWithALeader` and `TestStoppedRestoreExitsWithoutTheCallOfAFormerMember`.

**Superseded.** [Explicit replacement](../explicit-replacement.md) has replaced these rules and their tests.
