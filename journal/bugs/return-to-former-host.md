# A restored sole voter does not start on its former host

- **Found by** the operator tester.
- **Symptom.** One of three members was restored alone on another host, took writes, and moved back with its volume. It exited because its directory belonged to another cluster than that host's record. No data was lost.
- **Cause.** `checkIdentity` refuses a directory that would serve alone beside the recorded voters.
- **Not changed.** The input equals that of a member of a healthy cluster whose `--data-dir` names an abandoned trial restore, which must not serve. The message names the files to delete, and the manual and the upgrade steps now have the case.
