# A renamed restore served its backup after it had yielded

- **Found by** the tester of the [suspension after a restore](former-majority-after-restore.md).
- **Symptom.** One of three voters was restored alone under another name, and founded its cluster while the others were down. It yielded when they reached it with a leader.
  In their next outage it answered linearizable reads from the backup, if it had another token or had restarted. It then suspended them when they returned.
- **Cause.** Only the voter's name led to the durable stop, because an unrelated cluster may dial a mistyped URL. The token kept the block in memory, and otherwise it expired.
- **Fix.** The stop also follows if the caller's cluster wrote the backup, was restored from a backup of the same cluster, or was in the member's cluster record at its first start.
  The other conditions stay: the restored cluster has had no write, and a majority has called during a block of at least one election timeout.
- **Not built.** Storing the block for every caller, with or without a query that ends it once the caller's cluster no longer lists the URL.
  An unrelated restore at a reused address would stay blocked if the address's former cluster is shut down with its member list unchanged.
- **Cost.** Such a cluster must be restored again, where a wait or a restart used to suffice. It holds only the backup.
  This also meets a deliberate renamed restore whose former majority returns with a leader before the first write, and an unwritten trial restore at a mistyped URL of its source. The identity has one more field.
- **Open.** With another name, a backup from etcd or a third cluster, and no such record, the input equals that of the reused address, which must serve.
  A cluster from before a forced recovery counts as a third one, because the handshake does not list replaced clusters.
- **What no rule can prevent.** A restore that has waited for the former members since its first start founds its cluster in their next outage. That equals a deliberate restore whose operator stops them late.
- **Tests.** `TestRenamedRestoreWithoutWritesStopsForARelatedMajority` and `TestRenamedRestoreRequestsAStopForARelatedCluster`. `TestRenamedRestoreWithAnotherTokenKeepsYielding` has the open case, and is expected to fail.

**Superseded.** [Explicit replacement](../explicit-replacement.md) has replaced these rules and their tests.
