# A full member beside another writer never started again

- **Found by** the membership tester.
- **Symptom.** Another program filled the disk of an exhausted voter. After a restart, each start ended with `a start needs 1048576 free bytes`, so the member neither voted nor discarded its data.
- **Cause.** Failed index compactions release the reserve down to the log's 32 MiB, and the other program took the space that they freed. A start could not use those 32 MiB.
- **Fix.** The required writes of a start can use the whole reserve, like those of a stop.
- **Rejected,** by reasoning: releasing nothing for the index of an exhausted member. A compaction that frees the disk can itself exhaust it for a moment.
- **Cost.** Beside a program that takes every free byte, each start or stop can lose a reserve file of 4 MiB. After several restarts, the member still waits for space.
- **Test.** `TestMemberStartsWithOnlyTheLogsPartOfTheReserve`.
