# A cluster record stayed out of date after a full disk

**Found by** the tester of the split-brain fixes.

**How it showed.** The founder's state directory was full while its cluster grew. Long after it had space again, the founder lost its data, rebooted, and served a second cluster.

**Cause.** The failed write was not repeated before the next membership change. A start also preferred the state directory's copy to a newer one beside the witness.

**Fix.** A failed write is repeated every 5 heartbeat intervals. A sequence number identifies the newer copy.
Holding apply back until the write succeeds was rejected: full home directories would stop a healthy cluster.

**Cost.** One field. A machine that reboots before any write has succeeded still has the old record, with a [marker](unusable-state-directory.md).

**Tests.** `TestFailedRecordWriteIsRepeated` in `consensus`.
