# Moving stock clients away from a member that cannot serve

## Problem

clientv3 sends an equal share of its calls to each connected member. With five members, one that was cut off failed 20% of all writes for as long as the cut lasted, and two cut leader links failed 40%.
Of 20 renewed leases, 5 and 9 expired.

## Options

These were decided by reading grpc-go and clientv3. Only the last was built.

| Option | Result |
|---|---|
| Relay through a peer | Helps only while some peer is reachable, and not with a hung disk. The member would also need the log relayed, because it answers from its own apply |
| `REFUSED_STREAM` | grpc-go repeats a call only once. With concurrent calls, round robin picks the same member again one time in five, so about 4% would still fail |
| GOAWAY, and a delayed handshake | The client reconnects at once. `Status` needs the handshake to complete, and then the connection takes calls again. With two such members, the one retry can meet the second |
| Unavailable with the text "there is no connection available" | Chosen. It is the one error after which clientv3 repeats a write, up to 100 times. Connections stay, so `Status` and serializable reads work |

The member refuses before it authorizes or proposes the request, and only a caller with clientv3's `client-api-version` header. Other libraries would not retry, and keep the old wait for a leader.
The calls inside a Lock or a Campaign are never refused so, because an earlier one may have written.

## When to refuse

The stall monitor already keeps one linearizable read outstanding. The member is *delayed* once that has waited for an election timeout while apply did not work.
Any completed read ends the delay. With the stall's hysteresis, a cluster whose members are all slow would refuse everything.

A call on a delayed member first waits for its own read, for a hundredth of the request timeout. So a stale sample refuses nothing, and a client with one endpoint keeps trying for about as long as it used to wait.
Its final error is the text above instead of `no leader`, unless it has set `hasleader`. clientv3 logs a warning for each refusal.

Renewals need no disk, so they are ended only without a leader. Watches are ended after two election timeouts without one: sooner, a slow election in a storm would move every watch of the cluster.
A `hasleader` watch keeps etcd's `no leader`.

## What failed

The first version ended one context for as long as the member was cut off, and let renewals pass it once a leader was known. The state of the founding election lasted until the next sample, and a renewal in that time was not watched.
Now each such sample ends the pending renewals and starts a new context.

## Result

`levee-bench availability` at commit 9dbd1c8, three runs alternating with etcd, on four cores that also ran a simulation at the lowest priority. The [manual](../docs/internals/measurements.md#what-clients-see-of-a-fault) has the worst of each.
Before is one run on three cores. etcd ran with the testbed's `--snapshot-count=500`.

| Fault | Failed writes before | After | Expired leases before | After | Write gaps after, s | etcd's gaps, s |
|---|---|---|---|---|---|---|
| `isolate-leader` | 20% | 0.0%, 0.0%, 0.0% | 1 | 0, 0, 0 | 0.24, 0.25, 0.25 | 0.95, 1.25, 1.31 |
| `isolate-follower` | 20% | 0.0%, 0.0%, 0.0% | 5 | 0, 0, 0 | 0.03, 0.02, 0.02 | 0.07, 0.04, 0.04 |
| `cut-two-leader-links` | 40% | 0.0%, 0.0%, 0.0% | 9 | 0, 0, 0 | 0.06, 0.06, 0.09 | 0.03, 0.02, 0.06 |
| `pause-leader` | 20% | 20.0%, 19.9%, 20.1% | 2 | 4, 4, 3 | 0.24, 0.25, 0.24 | 1.06, 0.94, 0.97 |

## Limits

- A paused member runs no code. It still fails its share of the writes, until the client's keepalive closes the connection.
- Watches leave a cut-off follower after about 3 s, and a hung disk after 7 s. The target was 2 s. One in five returns to the same member, and waits again.
- With two cut leader links, the leader stays although another voter reaches all. The two members only pass their calls on.
- The benchmark has no hung disk, because a frozen file system would outlive a killed benchmark. A test with blocked syncs covers it.
