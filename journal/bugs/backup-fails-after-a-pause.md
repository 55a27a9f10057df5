# A backup failed as compacted after its member was paused

- **Found by** the core tester, once, after a pause of 64 s.
- **Symptom.** The backup ended with `required revision has been compacted`, although it names no revision.
- **Cause.** A backup counts its keys in the running store, under a pin that expires after 30 s.
- **Fix.** The backup starts again at the current revision. It has sent nothing by then.
- **Cost.** A second checkpoint in that case.
- **Test.** `TestBackupStartsAgainIfACompactionPassesItsExpiredPin`.
