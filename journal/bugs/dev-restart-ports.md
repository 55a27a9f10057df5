# `levee dev --port 0` did not start a second time in one directory

- **Found by** the operations tester.
- **Symptom.** The second start ended with `context deadline exceeded` after a minute.
- **Cause.** It picked new peer ports, and the stored member list had the old ones.
- **Fix.** The directory records each member's port, and `--port 0` uses it again. Another `--port` fails at once, and names the former one.
- **Cost.** None.
- **Test.** `TestKeptDirectoryKeepsItsPorts`.
