# SIGHUP left a partial backup behind

- **Found by** the operator tester.
- **Symptom.** Each `levee snapshot save` whose terminal closed left a directory `FILE.unverified-RANDOM`.
- **Cause.** Only SIGINT and SIGTERM canceled a command.
- **Fix.** SIGHUP cancels every `levee snapshot` command, unless the process ignores it, as under `nohup`.
- **Cost.** None.
- **Test.** `TestHangupDuringASaveLeavesNoFile`.
