# A change of users overtook a standby's backlog, and repeated downloads delayed it

- **Found by** an operator tester, partly by reading.
- **Symptom.** A standby with a backlog got a grant before the deletions that preceded it, so a user could read a value that the source never showed to that user. With a change every 2 s, the standby was up to 20 s behind. After the loss of the source, a change kept the whole backlog from being copied.
- **Cause.** Each refresh downloaded the current users, whatever the lag. Only the last check of the users was kept.
- **Fix.** The last check of each auth revision is kept, and the events that it covers are copied first. A refresh copies users only without a backlog. A download covers all events up to its snapshot.
- **Cost.** A revocation reaches a standby as late as the writes around it.
- **Remainder.** The users were still [ahead of the keys](users-ahead-of-the-keys.md) between the last check before a change and the download.
- **Tests.** `TestStandbyGetsTheBacklogThatPrecedesAChangeOfUsers`, `TestStandbyGetsAGrantAfterTheBacklogThatPrecedesIt`.
