# The example omitted changes

- **Found by** the clients tester.
- **Symptom.** After a restart of its member, `examples/listwatch` printed none of 20 Puts and 20 deletions.
- **Cause.** It printed from a `Cache`, which reports the difference between two commits, and one response had the whole backlog.
- **Fix.** It prints from a `View`, and prints `RESET` before a second list.
- **Cost.** After a compaction it prints the whole range again.
- **Test.** `TestEachChangeOfABacklogIsPrinted`.
