# A slow backup stopped apply during the recovery from a full disk

- **Found by** the tester of the fixes for full disks.
- **Symptom.** Under `NOSPACE`, with a backup that was read at 1 MiB/s, the fifth of the advised deletes timed out. No linearizable read succeeded until the backup ended.
- **Cause.** Apply had been made to finish a compaction between large deletions, so that a returning member does not fill its disk. That wait had no limit, and a backup keeps the space in use.
- **Fix.** Apply gives up once a pin or a checkpoint has blocked the reclamation for 1 s. Deletions that do not fit are still refused when they are proposed.
- **Cost.** Up to 1 s of apply for each compaction in that state.
- **Left open then.** A member that replayed a recovery while it sent a backup could fill its disk. It now [aborts the backup](../disk-credit.md#a-backup-on-a-nearly-full-disk).
- **Test.** `TestSlowBackupBlocksNoDeletionOnAFullDisk`.
