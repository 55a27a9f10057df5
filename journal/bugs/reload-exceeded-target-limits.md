# A reload began although the target would refuse its contents

**Found by** the operations tester.

**How it showed.** A standby of 128 MiB began to reload a source with 200,000 leases, failed at the end, and could not be promoted. A long key or a large Put had the same effect.

**Cause.** The command checked only the quota and the disks first.

**Fix.** Each member reports its limits on leases, keys and requests, and the command compares the snapshot with them before it begins.

**Limits.** A member of release 0.4.0 reports none. The index's capacity for long keys depends on its state, and is not predicted; `promote --discard-reload` remains for both.

**Cost.** One more pass over the snapshot. A Put above `--max-request-bytes` is refused even if it would fit the allowance for a message's overhead.

**Test.** `TestReloadStartsOnlyIfTheTargetAdmitsItsContents` in `follow`.
