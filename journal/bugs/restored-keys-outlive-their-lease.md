# Restored keys outlived their lease

**Found by** the core tester. Release 0.4.0 has it too.

**Symptom.** A client deleted a prefix of 80,000 leased keys, and put them again with the same lease. After a restore of a backup from that moment, the lease listed 70,072 to 75,772 of them, in 8 of 9 backups.
A revoke then hid the others from ranges but not from point reads, and they were back after a restart.

**Cause.** A backup can contain the rows of an unfinished write, which opening the store undoes. The undo took a key's earlier lease from the event's previous version.
A Put after a pending deletion of the same write has none, and that deletion is not stored. So the key was live again, without its lease row.
After a crash, the replay of the log repeats the write and hides this. A restore does not replay it, and every crash test did.

**Fix.** The undo keeps a lease row if the key's version at the durable revision has that lease. Existing backups therefore restore correctly too. A cluster that was already restored from one is not repaired: restore it again.

**Cost.** One lookup for each undone Put with a lease, when the store opens.

**Test.** `TestUndoOfAWriteWithPendingDeletionsEqualsModel` abandons random writes without a replay. It failed with its first seed, and passes with 200.
