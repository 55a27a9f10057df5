# Two cgroup settings made the budget meaningless

**Found** during the work on [cgroups](../cgroups.md), and listed as limits since.

**Symptoms and causes:** files on a tmpfs count against the cgroup, so a member with its data there was killed while it created its disk reserve.
Under `memory.high` alone, the budget stayed at 2 GiB, because the library reads only `memory.max`; the kernel stalls a process above `memory.high`.

**Fix:** `serve` and `snapshot restore` refuse a data directory on a tmpfs or ramfs if the cgroup's limit is at most 1.25 times the budget. The default budget is the lower of both limits,
and a budget of which 83% exceed `memory.high` is refused.

**Cost:** a small store on a tmpfs, which happened to fit beside a mostly idle member, now needs a disk or a `--memory-budget` well below the limit.

**Tests:** `TestDataDirectoryInTheCgroupsMemoryIsRefused`, and `TestMemoryHighLimitsTheBudget`, which uses a mock of the cgroup v2 files. No load has run under cgroup v2.
