# A backup waited forever for a disk that hung during the transfer

**Found by** a lead of the backup tester, with a paused FUSE file system.

**Cause.** The member refused a backup only until it had begun to send. After that it blocked in a read, and still answered the client's keepalive pings.

**Fix.** `levee snapshot save`, `levee backup` and `levee migrate` use the next endpoint after a minute without a further response. This is in the client, so it also covers etcd and earlier releases.

**Cost.** A member that pauses for that long must send the backup again. `etcdctl snapshot save` still waits, unless it has a `--command-timeout`.

**Test.** `TestDownloadFailsOnlyIfItsMemberStallsAfterAResponse`.

**Without the fix.** Without the timer, the test fails. It adds the dial option itself, and so did not cover the commands' use of it. `TestConnectionEndsADownloadThatStalls` in `follow` and `TestSnapshotSaveEndsADownloadThatStalls` now do, and each fails without its command's timeout. The latter waits a real minute.
