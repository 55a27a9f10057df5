# `--cacert <(...)` trusted no authority

- **Found by** a tester of the [fix](new-authority-stops-backup-and-standby.md) that caused it. No release had it.
- **Symptom.** `levee backup` and `levee migrate` failed with `unknown authority`.
- **Cause.** Each handshake read the pipe again, and got nothing.
- **Fix.** Only a regular file is read again.
- **Cost.** Authorities from a pipe are fixed for the life of the command, so their replacement needs a restart. One `stat` at the start.
- **Test.** `TestAuthoritiesCanComeFromAPipe`.
