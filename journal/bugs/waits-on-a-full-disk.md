# A backup on a full disk blocked the shutdown

**Found by** the tester of the operator's tools. I found the other cases by reading.

**Symptom.** A member whose disk another program had filled got a backup request, and then ignored SIGTERM.

**Cause.** The checkpoint waited for a flush of the index without the call's context. Pebble repeats a failed flush for ever.

**Fix.**

- The checkpoint takes the context.
- A write that waits for a memtable cannot be canceled at all. It can block apply, a start or an import. So a member exits 40 s after SIGTERM in any case, which is as safe as a kill.
- A restore, import or export fails at the first write that finds no space, and gives its blocked work 10 s.
- `EDQUOT` counts as a full disk. It used to end the member. `statfs` does not show a user's quota, so from that error on the member measures by allocating a file, once a second.

**Cost.** A member that exits by the timeout has status 1, and replays its log at the next start.

**Tests.** `TestBackupThatWaitsForSpaceDoesNotBlockTheStop`, `TestTaskIsAbandonedOnlyAfterItsContextAndTheTimeout`, `TestImportFailsIfItsIndexFindsNoSpace`, `TestDeletionsFitAfterAnotherProgramHasFilledTheDisk`.
