# What the fault model excludes

A fault is excluded only if the running members have the same flags, disks and messages as in another run in which they must serve. No rule can then refuse one run and serve the other.

| Excluded run | Equal run that must serve |
|---|---|
| `b` and `c` acknowledge a write without `a`. Both reboot with copies from before it. | They reboot before that write. |
| `b` and `c` move to copies, which are admitted and run on without `a`. The originals reboot, and reach `a`. | The originals themselves rebooted, asked for those barriers and lost power before they stored them. |
| `a` and `b` acknowledge a write. `b` returns to a memory snapshot from before it, and reaches only `c`. | `b` was paused, and `a` was cut off before that write. |
| `c` is replaced under release 0.2.0, and acknowledges a write with `a`. After a direct upgrade, the original `c` starts and reaches only `b`, which has seen neither event. | All three stop before the replacement, and `b` and `c` start with the new release. No disk of 0.2.0 records an admission. |
| The founder's machine is reinstalled, and starts while its peers are down. | A new machine starts its first cluster. |
| The founder's whole machine goes back to before the cluster grew. | A sole voter reboots at that time. |
| A second cluster has grown, or has other founding flags than the first. Only a minority of the first calls it. | The first cluster was abandoned, and one forgotten member starts. |
| A founder changes two of its name, its peer URLs and its data path, and loses its data before the same start, while its peers are down. | Another member starts its first cluster with the same state directory. |
| A majority of the former members starts after a restore or a forced recovery, and does not reach the new cluster. | They restart, and there was no recovery. |
| The new cluster answers that majority only after the timeout of its probe, or the majority's clock stood still during its pause. | One voter hangs or is cut off. The majority must serve within a bounded time. |
| That majority has a leader or runs in place of restored voters, and reaches only a rebooted member of the restored cluster that has no leader. | The restore was abandoned, and one machine returns to an image of that time. |
| That majority was suspended, and restarts while the restored cluster is down. | The restore was a mistake, and the operator has undone it with that restart. |

Three remarks limit this.

- In the second row, `a` could tell the runs apart if it knew that the second barrier had committed, because that needed the first copy's acknowledgement. It need not know that. If the originals have not rebooted, they are noticed as a damaged majority.
- A record could also be found by the path of the data directory alone. But the pods of one node can share a state directory and all have the same path, so one cluster would keep another from being founded.
- Without a usable state directory, several founders that all return with copies from before the growth equal a cluster that lost power then. A [sole founder waits](bugs/unusable-state-directory.md).

Only another input separates such runs: `--initial-cluster-state existing` for the reinstalled founder, and stopping the former members for a recovery.

The model used to exclude cases that are not of this kind: a [founder that keeps its home directory](bugs/founder-after-reboot.md), [unmounted volumes](bugs/empty-store-in-place-of-data.md), an [original directory whose copy has run](bugs/replaced-process.md),
a [full](bugs/unusable-state-directory.md) or [read-only](bugs/read-only-state-directory.md) state directory, a [changed peer URL](bugs/record-of-a-former-url.md) and a [former majority that reaches a restored cluster](bugs/former-majority-after-restore.md).
