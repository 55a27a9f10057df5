# Three behaviors of etcd

**`HashKV` after a compaction.** From its hasher, I expected etcd's hash at R to change when R is compacted, because it covers history. With etcd 3.7.4 it stayed
the same, even for an overwritten key; presumably the answer is the hash that the compaction stored. Hashing at each compaction would read all of Levee's data. Levee hashes only the state at R,
which nothing changes, and leaves history to the state hash. The first version did so unconditionally, and the upgrade test found members of two releases
disagreeing. It now depends on the cluster format version.

**`member add`.** Levee had etcd's check for voters. etcd applies its connectivity half to learners too. Counting a voter that has not joined yet, as etcd does,
failed the scenario in which an added voter never starts, so for a learner only real voters count.

**HTTP/2 that is not gRPC.** etcd serves TLS connections with net/http, and dispatches each request. Levee's accounting needs grpc-go's own transport, so
it dispatches each connection by its first request. gRPC clients wait for the server's SETTINGS before that request. Sending SETTINGS early, as cmux does, would leave idle
connections and their pings without a server. So the server waits briefly for a request, and only if the client has set ENABLE_PUSH, which grpc-go does not.
Another gRPC library that sets it and waits loses 250 ms for each TLS connection; only a hand-written client of that kind was tested.
