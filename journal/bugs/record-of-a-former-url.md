# Another name or peer URL hid the cluster record

**Found by** a reading of the [cluster record's](founder-after-reboot.md) code.

**How it showed.** The founder of a grown cluster started with an empty or old directory, and with another name or peer URL than before. It served a second cluster. So did a founder that went back to flags from before the growth.

**Cause.** The record was looked up only by the hash of both.

**Fix.** A record names its writer. A member also reads the records that have its data path, and its name or one of its peer URLs, and continues from the highest sequence number.

- The path alone would match other containers that share the directory.
- The tester of the split-brain fixes found two containers of different clusters with one name and one path, of which the second refused its own data. So the record of a running process is ignored, and one under another URL refuses no directory of another cluster.
- Renaming the former file was rejected: a wrong match would take another member's record away.
- For an empty directory, only the number of voters in such a record counts. Otherwise a deleted cluster could not be founded again on other ports.

**Cost.** Founding a smaller cluster at the same paths under other URLs needs the former records deleted. The message names them.

**Tests.** `TestDamagedFounderWaitsUnderAnotherNameOrPeerURL`, `TestContainersWithOneNameAndDataPathKeepSeparateRecords` and `TestRecordOfAFormerNameDoesNotHideLaterVoters` in `consensus`.
