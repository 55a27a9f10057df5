# Where each limit of a tenant is decided

**Problem.** The [fair queue](fair-queue.md) could order tenants, but nothing defined them, and one client could take all leases, watchers or storage.
The options below were weighed by argument; only the chosen ones were built.

| Limit | Chosen | Rejected |
|---|---|---|
| Request rate, watchers | On each member, which is what they protect | For the cluster: the leader would divide the limit, so a serializable read would depend on it, and watchers would be refused when they move from a failed member |
| Leases | Exact, in apply. The owner is a row of its own, and the counts are rebuilt from the rows at a start | An owner in the lease's record and timer costs memory for each of a million leases, also without tenants |
| Storage | Before the proposal. Each member counts a prefix once, and then follows the events | Exact, in apply: a new quota would count the prefix there, and a large deletion, which apply now defers, would have to visit its keys. Both stall every writer |

**The quota's price** is that members can grant the same remaining space for 50 ms. One member's writes do not overlap that way, because each reserves its bytes until a measurement includes it.
A write that seems not to fit forces a measurement and reads the sizes that it replaces. So space is free as soon as a deletion returns, and a full prefix can still be updated.

**A refusal, not a delay,** enforces the rate: a delayed request would hold memory in a pool that the other tenants share.

**Found while writing the rows.** A deleted tenant's leases must not count for a new tenant of its name, so an owner row has the log index of the tenant's creation.
That index is not unique: one entry can create a name, grant a lease, delete the name and create it again. A restarted member would then count one lease more than the others, and could
reject a grant that they accept. Tenants of one name and entry therefore share their counter.

## A second reading

| Finding | Fix |
|---|---|
| `levee migrate` dropped the tenants, so a promoted standby had no limits | A change of its own in the migration's stream, so a replaced session cannot overwrite them |
| A rate limit could refuse the later steps of a Lock, including the removal of its key, which then blocked all other clients | Only the first step counts |
| A member that was behind refused a write for space that a deletion had already freed | It reads linearizably before it refuses |
| The list of tenants was not charged to a pool | It is, like the list of alarms |
| A long key displaced `range_end` from an audit record | Each bound is truncated by itself |

A seeded test applies 300 entries of tenant changes, grants and revokes to two members, reloads one after each entry, and compares all results.

**Cost,** from CPU profiles of Puts. Without tenants, their checks and the audit log take 0.5%. With a quota on all keys, at 5,000 writes/s, it takes 1.0%. Counting 588 MiB in 210,000 keys took under 56 ms.

## The priority storm

`levee-bench storm priority --scale 0.1 --members 1 --controllers 100 --memory-limit 512MiB --roofline=false --warm-up 6s`, with the member and all clients on four cores of a busy machine.
Each cell is the median / worst time of one storm's probes, which take 0.2 to 0.4 s before the storm.

| Change | High, s | Normal, s | Low, s |
|---|---|---|---|
| The [fair queue](fair-queue.md) with tenants | 2.79 / 4.21; 1.52 / 3.40 | 2.5 / 10.5; 3.6 / 7.2 | 8.3 / 12.3; 7.1 / 11.0 |
| **Socket writes wait as their connection's tenant** | 0.95 / 1.22; 0.81 / 0.99 | 3.3 / 7.0; 2.5 / 4.8 | 6.4 / 9.1; 5.9 / 6.4 |
| Also an extra socket writer for the high priority. Not kept: the gain is within the noise | 0.74 / 0.96; 0.75 / 1.16 | 1.9 / 3.7; 2.4 / 3.9 | 6.0 / 8.0; 4.5 / 5.9 |

I suspected the watch and the CPU tokens. The watch took 30 ms, and an execution trace showed 506 s of waits in 7 s for the semaphore of socket writers, which knew no tenant.
The scheduler is meant to keep that queue short, but it reacts only to its mean. In the remaining time, a probe's handler mostly waits for its socket or for a core.

Two more storms of the final code: high 0.69 / 1.00 s and low 17.8 s; with `--members 3 --controllers 90 --write-rate 750`, high 0.87 / 1.21 s and low 2.1 / 3.9 s.
So on these saturated cores the median meets the target of 1 s, and the worst probe misses it by up to 0.22 s.
