# The budget on hosts with cgroup v2, systemd and huge pages

**Problem.** Release 0.5.0 had run under load only with cgroup v1 and without transparent huge pages. Its first run in a Debian 13 guest (Linux 6.12, systemd 257) showed:

| Case | 0.5.0 |
|---|---|
| Huge pages `always`, `overload --case random --seed 2`, 128 MiB | A reported peak of 89.5%, against 70.7% without them, and refusals while memory was free |
| A slice of 256 MiB with a sibling of 120 MiB | 78,146 major faults; 55 of 60 Puts failed; no log line |
| A parent's limit that a cgroup namespace hides | A silent budget of 2 GiB, and OOM kills |
| `memory.max` from 1 GiB to 200 MiB | An OOM kill. Raised limits were ignored |

`make guest-test` now runs these cases. QEMU emulates the CPU, so its memory and its counts are meaningful, and its times are not. Guest figures are from one run unless two are given.

## Huge pages

| Option | Result |
|---|---|
| Read the row `kernel` instead of the remainder of `memory.current` | Rejected. The released parts of huge pages are really charged, and `khugepaged` makes them resident again |
| `GODEBUG=disablethp=1` | Not tried. It covers the Go heap, and not Pebble's C allocations |
| `prctl(PR_SET_THP_DISABLE)` | Chosen |

`overload --case random --seed 2` at 128 MiB in the guest. The later runs also have other changes of release 0.6.0:

| Build | Rounds | Reported peak | Charged without a row | Needless starts of shedding |
|---|---|---|---|---|
| 0.5.0 | 2 | 80.1% | 39 MiB | 1, so the test fails |
| Huge pages off | 4 | 69.4% | 0 MiB | 0 |
| The same, later | 2 | 68.2% | 0 MiB | 0 |

Full pools still refuse calls in these rounds. In the run of four rounds, the well-behaved client once waited 11.5 s, against a limit of 10 s that the guest does not enforce.

The cost in TLB misses is not measured: the development machine has `madvise`, and emulated times mean nothing. Every speed figure of the project was measured without huge pages.

## Threads on one core

`levee-bench compare --rows put,put-one-client,get --data-sets 20000x256B --members 1`, with the member on one core of a busy machine, three alternating runs:

| Requests/s | One thread | Two threads |
|---|---|---|
| `put` | 4,830, 5,050, 4,090 | 21,100, 20,500, 19,300 |
| `get` | 32,600, 28,900, 28,500 | 27,300, 31,800, 26,900 |
| `put-one-client` | 915, 633, 785 | 772, 910, 636 |

Reads may lose about 6%. Setting `GOMAXPROCS` ends the runtime's own updates from the CPU quota, so the monitor reads the quota and the affinity itself.
`runtime.SetDefaultGOMAXPROCS` followed by the cap would stop the world twice a second, and briefly create a thread for every core.

## Resizing

| Option | Result |
|---|---|
| Make every constant size follow | Not built. Memtables, Raft's queues and the limits that members exchange would each need a resize of their own |
| Restart within the process at every change | Not built. An operator raises a limit during an overload, often on all members at once, and a restart causes a storm |
| Resize the shared memory, the caches and the heap; restart only if the rest does not fit | Chosen |

The kernel kills the member during the write to `memory.max`, so the member must be told first:

| Option | Result |
|---|---|
| Lower `memory.high` first | In 0.5.0 the kernel stalled the member for 12 and 36 s, and `/livez` failed. Version 1 and containers lack it |
| Reread the configuration file at SIGHUP | Not built. A container has flags, and a signal reports neither an error nor the end of the shrinking |
| `levee member resize` | Chosen. It went from over 200 MiB in use to 39 MiB with a restart, and to 101 MiB without one |

## A shared limit

The usable memory is the limit less the other processes' memory. Scaling their memory by 1/0.83, to keep the whole cgroup below 83%, was rejected:
with 53 GiB of other processes under 64 GiB, it leaves the member nothing while 11 GiB are free.
Beside the sibling of 120 MiB, no Put failed, with 121 and 65 major faults in two runs. An idle member that is scraped maps 20 to 21 MiB of its executable, which the 17% above the shedding threshold hold at 128 MiB.

## Pressure that no limit shows

The signal is the process's major faults, because a member maps only its executable. Pressure stall information was not used: version 1 lacks it for a cgroup,
and it also counts refaults of data, which a storm on a slow disk causes without any lack of memory. During thrashing in the guest, its `full` share was only 35%.

A member with a budget of 512 MiB had a hidden limit lowered to 10 MiB above its usage:

| Lowest ceiling | Result |
|---|---|
| The plan's fixed sizes and floors, 192 MiB | Wrong guess. The member used 95 MiB, so the ceiling released nothing: 154,549 faults in four minutes, and every scrape after the first timed out |
| The live memory | 3,910 faults, one scrape of 5 s, and then 43 MiB in use. With a hidden `memory.high`: one scrape of 11 s |

That version also overshot, from 137 to 85 MiB, because every step started from the falling usage. Now only the first step does.

## Found on the way

The shipped backup unit was OOM-killed in a loop, because a read-only store allocated a table of 696 MiB. No test in CI runs `levee backup` under its limit of 512 MiB.

## Next

- A raised budget does not raise the limits on keys, leases and the index until the next start. Those that members exchange need a new report to the peers.
- A sudden growth under a hidden limit still ends in an OOM kill, because no thrashing precedes it.
- Measure the cost of disabled huge pages on a real machine with `always`.
- Run a kubelet's in-place resize, several members under systemd, and a build with cgo in the guest.
