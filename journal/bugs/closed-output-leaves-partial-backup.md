# SIGPIPE left a partial backup behind

- **Found by** the tester of the [fix for SIGHUP](hangup-leaves-partial-backup.md).
- **Symptom.** A save or export whose stderr closed, as with a lost SSH connection without a terminal, left its temporary directory. So did SIGHUP right after SIGTERM.
- **Cause.** Go ends a process at a failed write to stderr, here the first progress line. The handler of SIGHUP was removed at the first SIGTERM.
- **Fix.** The `levee snapshot` commands ignore SIGPIPE, and keep the handler.
- **Cost.** None.
- **Test.** `TestClosedOutputDoesNotKillASnapshotCommand`. No test covers the two signals in a row.
