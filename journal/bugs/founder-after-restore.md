# After a restore, an empty founder ignored its running cluster

**Found by** the tester of the operator's tools.

**How it showed.** After a migration from etcd, a restore or `member update`, the first member of kubeadm's layout lost its disk and rebooted. Its peers dialed it throughout. It founded an empty cluster, and kept serving it.

**Cause.** A founder recognized its cluster only by the hash of the founding flags, which those procedures change.

**Fix.** It also joins a caller's cluster that lists its name at its peer URL. If it was cut off, the [stop of a second cluster](grown-second-cluster.md) uses the same evidence.

**Cost.** A new cluster cannot be founded under a name and peer URL that a running cluster lists.

**Test.** `TestEmptyFounderRejoinsItsRestoredCluster` in `consensus`.
