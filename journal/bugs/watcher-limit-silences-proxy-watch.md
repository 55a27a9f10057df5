# `--max-watchers` silenced watches behind grpc-proxy

**Found by** the tester of clients and connectors. Release 0.4.0 has it.

**How it showed.** A watch above the limit got neither events nor an error. After the limit was removed, new watches of its range were silent too.

**Cause.** The proxy drops every error but a compaction, and merges later watches into the refused one.

**Fix.** Such a watch is created and at once canceled as compacted, with the limit as the reason, like a forbidden one.

**Cost.** Every watch with the proxy's options gets this error, unless it is [from clientv3](denial-reported-as-compaction.md), as kube-apiserver's are.

**Test.** `TestProxyWatchAboveTheLimitIsCanceledAsCompacted` in `watch`.
