# Checking cgroup v2 without a machine that has it

**Problem.** Every development machine had cgroup v1, and most users have v2. The v2 code had only been read against the kernel's documentation.

**Method.** QEMU in software emulation booted Debian's 6.1 kernel with a unified hierarchy, an ext4 disk, BusyBox and static builds of both
commands. That is some 50 times slower than the host, so it checks behavior and not speed.

| Case | Result |
|---|---|
| `memory.max` on the member's cgroup; on its parent, with and without the controller in the child | The budget equals the limit |
| Only `memory.high` | The budget is the default, 2 GiB. Documented, and not changed: that limit slows a process and does not kill it |
| The member's `anonymous` and `dirty` gauges against `memory.stat` | Equal within 0.2% |
| Its `kernel` gauge | 0.6 MB too high, because it is the remainder of `memory.current`, which the kernel charges in batches |
| A storm with three members of 256 MiB, started in a cgroup that had processes | Every answer right, a peak of 55%, and the cgroups removed |
| `catch-up --scenario slow-disk`, which uses `io.max` | Valid; the member fell 1,012 revisions behind |

**Found by accident.** In the first boot the disk did not mount, so the data went to a tmpfs, and all three members were OOM-killed within seconds
with 8 MB of anonymous memory each: the preallocated log and reserve files were charged to their cgroups. Several distributions keep `/tmp` in
memory, so `levee dev` and `levee-bench` would have failed there in the same way. They now default to `/var/tmp`.
