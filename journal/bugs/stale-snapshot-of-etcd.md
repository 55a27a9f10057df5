# `snapshot save` took a stale snapshot of a cut-off etcd

**Found by** the tester of the operator's tools.

**How it showed.** The procedure that converts a Kubernetes cluster saved a snapshot from an etcd member that was cut off. The command succeeded, and the imported cluster lacked every write since the partition.

**Cause.** The command relied on the server to wait for the latest writes, which only Levee does.

**Fix.** It first makes a linearizable read on that endpoint, and refuses a file of etcd if the read has failed. For Levee the result is ignored, because the member waits longer and gives a better error.

**Cost.** One more connection and read, and up to 7 s for an endpoint that does not answer.

**Test.** `TestSnapshotOfACutOffEtcdNeedsAllowStale`.
