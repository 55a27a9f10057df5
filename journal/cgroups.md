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

## Reading the cgroup without a library

**Problem.** Three pieces of code located the cgroup: `automemlimit` for the hard limit, `containerd/cgroups` for the figures, and a loop of ours for `memory.high`.
They disagreed. The limit came from any ancestor, and the figures from the member's own cgroup. Under version 2 that cgroup may lack the memory controller,
and the library then returned zeros without an error, so dirty pages and sockets went unmonitored. The limit was also read only once.

| Option | Result |
|---|---|
| Keep both libraries, and walk the ancestors to find the holder | A fourth lookup. Neither library says which cgroup holds the limit. The server keeps linking eBPF and D-Bus |
| Locate the cgroup with `procfs`, and read its files | Chosen. One walk gives both limits and their holder. Ten modules leave `go.mod`. `levee dev` writes its few files directly too |

**A lowered limit.** The monitor rereads the limits every 200 ms, and computes its targets from the part of the budget that they permit. One member of 1 GiB
had its limit lowered to 400 MiB after its start (`levee-bench storm --members=1 --scale=0.1 --prefixes=1 --controllers=40 --memory-limit=1GiB`, one run each).
Release 0.3.0 reached 398 MiB and was OOM-killed. With the change, the peak was 255 MiB and the storm took 3.8 s.

**Cost.** One or two small reads for each ancestor, five times a second.

**Not done** then; [budget-on-real-hosts.md](budget-on-real-hosts.md) continues. Pool floors and fixed queues keep the sizes of the original budget, so a limit below their sum can still kill the member. A changed CPU quota is not followed.
The version 2 reader was tested on mock directories, and the version 2 writer of `localcluster` was not run again under QEMU.

**A mistake.** `procfs` also parsed the mount table at first. It rejects the whole table if one mount has a space in its options, and reads only its first MiB.
The member then ignored its limit, and took the default budget. `moby/sys/mountinfo` now parses it, and `TestCgroupV1ContainerIsMonitored` has such a table.
