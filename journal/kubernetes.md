# Running Kubernetes on Levee

## Problem

The differential test and the fault checker passed, but both encode our own reading of what clients need. Kubernetes' storage suite
and a real kube-apiserver do not. They found two faults in their first run, and a review with the real binary found more.

## How the tests are built

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where | A module of its own | The product's `go.mod` would require most of Kubernetes |
| Server for the suite | Three processes per function, and a client of all three | One member, as upstream has: no read would reach a follower. A short test takes 0.5 s with its cluster |
| Upstream's wiring | Our own, through exported names | It assigns unexported fields. A delegating transformer replaces that, and the unexported error for corrupt objects comes from a transformer that fails |
| In `make test` | The suite: 40 s to compile from a cold cache with `-p 8` on a busy 32-core VM, 21 s to lint, and 79 s to run on 8 cores | kube-apiserver 1.37 took 103 s to download and build, and 1.34 needs micromamba |

Two functions take 15 s through the cache, which looks for a compaction only that often.

## A leader's crash ended every watch

After SIGKILL of the leader, kube-apiserver logged `watch chan error: etcdserver: no leader` for resource after resource. SIGTERM was
harmless, because it hands leadership over first.

Levee followed etcd's rule to the letter: a new call with `hasleader` fails at once if there is no leader. clientv3 resumes the dead member's watches
within milliseconds, and treats that error as final. etcd's followers still believe in the old leader then, until the election timeout.
Levee's notice the closed connection and start the election at once, so the faster failover opened the window.

| Option | Result |
|---|---|
| Report the old leader for an election timeout | Not built. It would lie in `Status` and the metrics too, and would not cover a member that has just started |
| Let new calls wait under the rule for open streams: 3 election timeouts without a leader | Chosen. No watch ends, and no cache is filled again. A member that is cut off still refuses at once after that time |

## The suite requires a watch to fail

`RunTestWatchFromZero` updates a key at revision R, compacts at R, watches from R with `prev_kv`, and requires an error. etcd sends the event
without `prev_kv`, which kube-apiserver turns into one. Levee had kept that value on purpose, and delivered a complete event. It was the only failure in the suite.

| Option | The suite | Scenario "an event never lacks `prev_kv`" |
|---|---|---|
| Deliver the value | Fails | Passes |
| Omit the value, as etcd does. This was my first fix | Passes | Fails in 4 of 4 cases |
| Cancel the watch as compacted, if that revision has such an event | Passes | Passes |

The third is also what already happened after `Defragment`, so a new watch no longer depends on whether that ran. A watch that was open before the compaction still
gets the value. The check reads the whole revision first: a failure in the middle of a large message would be `Unavailable`, and the client would repeat it for ever.
The fault checker had to learn that `compact_revision` can be one above the compaction, for exactly this case.

## A starting member took calls that it could not answer

I found this by reading, not by a failure. clientv3 spreads calls over all connected members. etcd serves clients only after it has caught up,
but Levee accepted connections at once, so a third of kube-apiserver's calls would wait on a member that replays its log or receives a snapshot.

The gRPC handshake now waits for the member's first linearizable read. Waiting for that alone, as etcd does, would make `Status` and backups unavailable
without a quorum, so 3 election timeouts without a leader end the wait too. HTTP is never delayed. The cost is that `etcdctl endpoint status` times
out on a member that is catching up; `/readyz` and `/metrics` answer.

## Found by acting as an operator

| Finding | Fix |
|---|---|
| A peer's certificate was not checked against its address, so swapping the binary weakened TLS | The check, with etcd's rules. etcd's library has it only in a listener with unlimited concurrent handshakes |
| Without `--data-dir`, Levee started empty next to `default.etcd` | Refused, with the import command |
| An empty `--config-file` started an empty default member | Refused |
| etcd's systemd units have `Type=notify`, and Levee never notified | It notifies once it listens. Waiting for a quorum, as etcd does, lets the start timeout kill a recovering member |
| `defrag` returned before the log was deleted: 16 MB of a 16.8 MB quota were still in use at `alarm disarm` | `Defragment` deletes the unneeded log itself |
| `levee dev --members 1` failed after a run with 3 members, and so did 1 of 100 differential seeds: the witness in `/dev/shm` is named after the peer URL, and remembered the larger cluster | Both give each member a witness directory of its own |
| `--quota-backend-bytes=-1`, `-name`, and `allowed-cn` for clients work in etcd and were refused | Accepted |

Repeating the watch package's random test under the race detector also found a rare needless cancellation: `compact_revision` 347 for a watch that had received
revision 346. If a new event arrived during a delivery, the cursor stayed inside the delivered revision, whose compaction then ended the watch. The cursor now leaves it.

## Wrong guesses

- I read `apiserver_watch_cache_initializations_total{resource="serviceaccounts"} 2` as a relist. kube-apiserver creates two stores for that resource.
- I expected an empty member with another `--initial-cluster-token` to be refused. It joins, because the cluster lists its peer URL. I left that: after a restore,
  members commonly run with another token than the one the restore was given, and they must be able to recover from an empty disk.
