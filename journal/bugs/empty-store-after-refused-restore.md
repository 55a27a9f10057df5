# Members founded an empty cluster after a restore had refused its file

- **Found by** the operator tester.
- **Symptom.** After `levee snapshot restore` of a truncated backup had failed, a service manager started the members. They served revision 1 without the keys.
- **Cause.** The restore [marked the directory](empty-store-after-failed-restore.md) only after it had opened the file and looked for its hash.
- **Fix.** It marks an unused directory before it opens the file. Invalid flags still write nothing, like a command that did not run.
- **Cost.** A restore with a mistyped file name leaves a directory, which must be deleted before a deliberate empty start.
- **Test.** `TestMemberFoundsNoClusterAfterAFailedRestore`, with a truncated file and a missing one.
