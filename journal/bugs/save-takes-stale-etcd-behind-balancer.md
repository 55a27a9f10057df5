# Behind a load balancer, a snapshot could come from a stale etcd member

- **Found by** an operator tester, by reading.
- **Symptom.** `levee snapshot save` could succeed without acknowledged writes.
- **Cause.** The linearizable read and the download use two connections, which can reach two members.
- **Fix.** The snapshot must have at least the revision of that read. Leases and users have no revision, so a member that lacks only changes of them still passes.
- **Cost.** No further call. The refusal comes only after the whole download, and the operator must repeat the command, or give a member's own URL or `--allow-stale`.
- **Test.** `TestSnapshotOfAStaleEtcdBehindALoadBalancerNeedsAllowStale`.
