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
