# A backup stopped on a stalled transfer, a hung disk or a full archive

**Found by** the backup tester, and the testers of library contracts and of leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One stalled S3 body stopped the archive without an error | minio limits only the wait for headers | A connection fails after a minute without a byte | `TestStalledTransferFails` |
| `snapshot save` waited for a member with a frozen disk | Linking the files blocks in the kernel, and ignores the context | The call leaves that goroutine behind when the member stalls. `--allow-stale` still waits | `TestSnapshotOfAMemberWhoseDiskHangsIsRefused` |
| A full archive never applied a shorter `--retention` | Retention ran only after a stored snapshot | It also runs at the start and after a failed snapshot | `TestFullArchiveAppliesAShorterRetention` |

**Cost.** One more listing at each start.
